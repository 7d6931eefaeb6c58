# A gate on new worlds

Release 0.8.0's worst bugs were made by its own remedies: a search for slow links tore right clocks apart, and a guard against thunder dropped
shots beyond the rim. Its tests saw none of that, since each test holds a world that somebody had thought of, at a seed that passes.

`bench.gate` draws seeds that the author has not seen, writes each world once, and replays it with the change and with its parent. It counts
what a ranger would suffer: shots with no line and no degraded region, and lines that miss grossly. Recall, ellipses, ghosts, twins, false alerts
and cost stand beside those, since either count could be lowered by saying less or more.

| Choice | Options that lost |
|---|---|
| Compare with the parent on the same world | Fixed limits. Several worlds break their limits today, so a gate on limits would be red for every change. |
| The change's generators and scorer serve both sides | Each side's own. A change to a generator would then pass for a change of the product. |
| On quiet sites the two counts may not rise at all | A test of significance. A world has 20 to 30 shots, so it would pass a change that loses one shot in a hundred. |
| On busy sites only shares are judged, to 0.2 points | The same strict counts. Any change reorders a cold start, so half of all harmless changes would be refused. |
| Healthy worlds with power cuts, far shots, unequal airtimes and mislabelling, from the second generator | Copying the worlds of the scripts that showed those bugs. A fix could then be fitted to one simulator. |

Replays are deterministic, so a change that touches nothing gives equal counts, and every difference can be traced with its seed. Processor time is
not: with the same source on both sides of a full machine, it differed by up to 10%. Judge that row on an idle machine.

It does not see nodes, tools or the detector. `bench/promises` and `bench/audio` do.
