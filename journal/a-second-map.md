# A second map: what may end a frame

## The problem

Three pieces of code used the linker on arrays that already had places, and none asked what its map proved. The founder threw away a map that
disagreed, so redeployed arrays were never placed. The checker took any link for proof against the frame, so thunder ended right maps. And a test of the
rate of reports, meant to make that rarer, hid a real move for ever.

## Options

| Way | Verdict |
|---|---|
| Call the maps different when the overlay's misfit is large | No. Bangs from one side link with a stretched map, and a large right one bends. Either would end a right frame. |
| Compare the lengths of short baselines, with the linker's sigmas | No. A grid that is laid out again in much the same order is neither the same nor different by that test, and stays so. |
| Count reports that a far front explains as explained | Not built. It cures thunder alone, and the batch associator does not return fronts. |
| **Hear the same reports with both maps, and count what each locates** | Chosen. It needs no model of how links fail: a map that locates nothing proves nothing. It costs two or three hearings of at most 100,000 reports. |

To judge places apart from clocks and headings, the old places are heard with the linker's clocks and headings, and the sounds' log odds are compared: a
count of reports hardly falls until the places are 70 m out. Each heading is turned by its own ring of
neighbours, since one turn for a whole bent map would refute a right one. Both maps are heard with the default noise laws, which a yard cannot have spoiled.

## The range of a small site

A floor on the half range would need a number that suits both a forest and a pond. Default laws for each new frame would not protect a working forest
from a trial in the yard beside it, since the laws serve all frames. So the sounds of a frame that is under a third as wide as earshot teach no range, unless they are seen to fade.
A range that release 0.4.0 has already learned in a yard still grows only with located sounds.
