# Sets of ties that many crews edit

**Problem.** The ties were one setting, which had to fit one record of the log, so a site could have 5,000. Each change stored the whole set twice. Every edit
replaced the whole set, so one crew's file removed another's, and an undo took back whoever had come last.

## Storage

| Option | Why not |
|---|---|
| A setting for each tie | A file is taken whole or not at all, and 260,000 settings do not fit one record. |
| Differences from the set before | A restore keeps sets from histories that forked, and each would need its whole chain. |
| Blocks of a fixed number of rows | Removing one row would shift every later block. |
| **Blocks that end where a row's checksum says** | Chosen. |

Only the last was built. A block is named by its digest, so it can be stored ahead of the change, by anyone, any number of times, and copied between histories.
The change itself is one guarded record, which lists the digests. An old release's set is a list of rows with no digests, so it is read by the same code.
Test sounds are a second register of the same kind.

Three nodes on one busy machine, with 40 reports a second:

| | Takes | Slowest acknowledgement meanwhile |
|---|---|---|
| Adding 260,000 ties by command | 6.2 s | 0.13 s, and 0.31 s in the next 25 s |
| Adding one more | 0.6 s | 0.03 s |
| The page's poll, of the newest 1,000 | under 0.1 s | 0.01 s |
| Listing them all | 0.3 s | 0.14 s |
| The live calibration lines, of 56 MB | 2.3 s | 0.36 s |

The leader kept its seat throughout. The backup was 8.6 MB. Adding one tie and removing another stores under 200 kB. Only 40 of those arrays reported, so this does not measure the calibrator at that size.

Tying a map of that size took over five minutes, because each of some 8,000 trial fits of a jury of 12 went through every tie. They now go through the jury alone.
The first tying takes 1.8 s of CPU for 20,000 ties, where 0.5.0 took 15 s, and 17 s for 260,000. Each later one takes 0.7 s and 13 s.

## Edits

An edit is a function of the set in force, and is worked out again if another change comes first. An undo is the inverse of one change, applied to the present set.

- **Should an added tie replace its array's earlier one?** That is what an operator who corrects a row wants. But a second crew's mislabelled fix would then remove a right one.
  So both are kept, and the calibration judges them. Only the same fix, or the same spot with swapped columns or dropped signs, replaces one.
- **Should a tie that looks swapped against the stored ones be refused?** Nothing at that point knows which side is right, and refusing is what locked the right tie out.
- **Whose change does the page undo?** Operators may share a token, so the token's last change is not enough. The page keeps its own changes, and the button names the next.
- **GPX heights** are left out, because `alt_m` is believed to twice the fix's accuracy, and a phone's height is often worse than that.
