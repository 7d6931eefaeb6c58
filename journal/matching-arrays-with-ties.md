# Matching arrays with ties

**Problem.** Swapped arrays and slipped rows are one fault: the ties are right, but other arrays stand at them. The map judged ties only
by sounds that it had located with those ties. In a regular layout such sounds fit one spot along, and the map learned lags and headings to suit.
At best it set the arrays aside, and placed them again one from another over many days.

**Design.** `tied/tie_matching.py` keeps the newest twelve bursts as raw reports, and asks which tie each array stands at.

- `rough_fixes.py` places a burst on any layout by its times alone. The scatter is integrated out, so uneven radios favour no layout.
- An array's reports are then weighed at every tie, with its lag, heading and hand unknown.
- The prior in `tie_runs.py` is a Markov chain along the file's rows, or along the order of the last reboots. Any array may also be at any tie
  within 900 m, or at none. Fixes and ties are found in turn, from several starts.
- A verdict needs three arrays at other ties, and 15 nats from bursts at two spots, or 30 from one. Arrays that are 90% sure take their ties, and those
  that are under 60% sure of their own are set aside until a burst decides.
- The sounds that rested on them are forgotten and learned again, and their events get a second look.

A trial runs only if another layout fits the newest burst better, or three of its hearers are set aside. In ten right worlds with lags of up to 0.6 s,
hills, echoes or arrays rehung 30 m away, none ran. A first burst on a slipped layout gave 10 to 52 nats, and two mostly gave over 45.

**Results**, through `replay`, on 56 arrays and 24 shots a world. Cells are shots located, final ellipses that miss, and the median semi-major.

| World | Before | After |
|---|---|---|
| Half swapped after 30 shots | 75 of 96, 0, 32 m | 96 of 96, 0, 11 m |
| Half swapped before any shot | 94 of 96, 11, 452 m | 96 of 96, 0, 12 m |
| Swapped, with no directions | 37 of 96, 0, 700 m | 48 of 48, 0, 14 m |
| Swapped, with lags and echoes | 95 of 96, 0, 700 m | 48 of 48, 0, 11 m |
| Every row slipped | 96 of 96, 17, 479 m | 96 of 96, 0, 12 m |
| Half the rows slipped | 96 of 96, 21, 491 m | 96 of 96, 0, 13 m |

**What lost.** With the chain alone, arrays that were shuffled in fours left 16 of one world's 24 shots unlocated. Allowing any near tie located all 96 of four worlds.

**Cost.** Where a run's end is not known, right arrays beyond it are set aside until a burst is heard among them. That was up to 9 of 56.
Reading the exchanges back from an epoch first took chance matches for real when the ties had been replaced meanwhile, so those are now left out.

An independent test of this fix (by a model) found that on a line of arrays, a slip by two rows in one half can fit as a step each way in both halves.
That moved the right half too, so a trial whose best order has long runs both ways gives no verdict. Testing every order [vetoed a crew's route](bugs/crews-route-passes-for-two-row-slip.md).

**No known order.** Every start of the search had the suspects at their own ties, and a shift by one spot fits those nearly as well, with every sound one spot out.
A further search now places the bursts by the other arrays alone, gives each suspect a 70% chance of any near tie that no other holds, and adds those that become sure to the next pass.
On seed 2 it found 443 nats where the old starts found 253, and placed all 36 arrays. With no handicap it took wrong layouts on seed 3, at 18 and 30 nats, so it must win by 40.
In seven other worlds, three mended one to three shots sooner, and none later.

On seeds 7000 to 7019 of the bench's `swapped` with no calm days, which were not used for tuning, the last fixes together gave this.

| | Located | No line | Missed | Ghosts | Semi-major |
|---|---|---|---|---|---|
| Before | 96.5% | 7 of 567 | 3.6% | 3 | 23.0 m |
| After | 98.6% | 1 | 2.6% | 1 | 21.5 m |

Not every world gained. Seed 7100 went from no misses at 58 m to 4 of 84 at 27 m, and seed 7009 had five before and after.

## Open

If arrays change spots in an order that neither the file nor their reboots show, the search can stay in a local optimum. Seven of eight such worlds
had at least 34 of 36 arrays placed after ten shots, up to two of them wrongly. Seed 3 had 21, and is the expected failure.
Seven passes for three, a start from vouched arrays alone, a stronger prior on other ties, and fixes from four hearers each did nothing by itself.

If the new spots have no ties, bursts that speak only mildly against the old places do not add up. In one world they gave -2, -12, -1 and -1 nats, and only the fifth set the arrays aside.
Meanwhile one shot got a wide ellipse that held it, and three got no position. That case of `test_tied_mending.py` is an expected failure.

The refusal of opposite runs mended only one of the two worlds with a slip by two rows. The other still missed 16 of 19, where it missed 8 before matching.
Steps of two mended two worlds of seven, but moved the right half in two others, and were removed. So no trial is now made where the ties stand in a line, and slips there are not mended. That is an expected failure too.
The same test found that a right outpost of six arrays was set aside for good. An array now keeps its tie unless a burst or a matched neighbour could bring it back.
Right arrays beyond a slipped run [are still set aside](bugs/right-neighbours-set-aside.md) for a while.
