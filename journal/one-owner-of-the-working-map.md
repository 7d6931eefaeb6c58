# One owner of the working map, and one model of a clock

## The problem

A search of the syntax trees found about 30 modules that assigned to the working map's tables, often through a view.
Clocks were repaired from `repair/`, from the scheduler of solves and from the checker, each with its own code for ending a segment.

## What was done

- `state/working_map/` is a package, and each change of state is one of its methods. New estimates go through `restate_` methods, which refuse any field that holds a state.
- `PlacementState` and `ClockState` are worked out from the rows, and are not stored. `rough` and `provisional` are published columns, so a stored enum would be a second copy of them.
  `withheld`, `inherited`, `awaits_pass`, `handling` and `unproven` stay flags, since each can hold in several states.
- `tests/calibrate/test_one_owner.py` searches for other assignments. It follows local names, but not a view that is passed to a function.
  The tracker's compiled filters are given such views on purpose. Read-only arrays would close that hole. They were not tried, since Numba would compile many kernels twice.
- Site time has its own `Timekeeper`, and `SegmentRepairs` runs the repairs of segments. A step of many clocks is taken by `end_segments` and `step_clocks`, and `offsets.py` solves them.
- 27 thresholds moved to `stage_options.py`, for rounds, searches, solves and the gate. Those of the linker, the checker and the clocks are still constants.

## What was not done

**There is not one change detector.** Receipts, lone sounds, twins, the share of hits and the bank of filters each see another size of step at another rate of traffic.
No merger of them can keep the answers, and none was built. `pairing.py` is still a second, rough solver of offsets, for clocks that may be hours apart.

A *lead*, which is a report's time less its receipt, keeps its name because the manual uses it. Most other things that were called a lead are now margins.

## The same bytes

Each step that should change no answer was compared by a hash of every epoch and its time, on seed 77, and of the whole feed for any-order worlds.
The first step used `churn`, `steps`, `islands`, `leap`, `mixed`, `namesakes`, `forest`, 7001 and 7003. The later ones left out `leap` and `namesakes`.
Only `mixed` caught the one slip, in which an edit had undone how a solve carries along the arrays that it leaves out.

## Lines

The aim was fewer lines than release 0.5.0's, apart from what other work added. **It was missed by about 1,200.**

| Step | Lines in `calibrate/` | Change |
|---|---|---|
| Release 0.5.0 | 19,745 | |
| Other work, of which 2,771 are the map from ties | 23,903 | +4,158 |
| The rename, whose longer names wrap more lines | 24,292 | +389 |
| Other work: bug fixes | 24,933 | +641 |
| One owner, with a method for each transition | 25,338 | +405 |
| Other work: the tilt after a step, and [the cost](a-settled-calibrator.md) | 25,508 | +170 |
| Clock repairs gathered, and options by stage | 25,645 | +137 |
| Plain names, and one constant a line | 25,894 | +249 |

The guess that much was written twice was wrong. A search for runs of four like lines found 57 pairs, and the 30 longest were mostly imports, signatures and lists of fields.
A search for names that occur once found one dead constant. The two maps share ideas, but hardly any text, and were not merged.
