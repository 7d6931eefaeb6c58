# In a dense crowd, the checker withdrew a right map again and again

- **Found by** a run of the first generator's `crowds`, on the fresh seed 8314. Release 0.6.0 has it too.
- **How it showed.** The cold start took ten minutes, regions were degraded for 83% of the time, and 6.7% of the ellipses in one area missed.
  Yet nine arrays in ten were within 5 m. Started from the true map, the checker withdrew 48 arrays after 15 s.
- **Cause.** The busiest arrays report three times a second, and are dead for 0.21 s each time. They missed 55% of the sounds beside them, where the checker
  allows 40%, and 84% of those sounds came in a dead time. That passed for a deaf district.
- **Tried first.** Asking a busy array for a longer run of strays left 47 arrays withdrawn, since the quieter ones round the crowd supply the runs.
- **Fix.** Where an array is dead for over a fifth of its time, a sound that came in a dead time is no miss. Elsewhere it still is, since on a wrong map the
  earlier report may be that sound's own.
- **Cost.** In that crowd, a district that is 200 m out is withdrawn after 22 to 35 s. Of one whose arrays are shuffled, 26 are still wrong after 70 s, as before,
  but 197 right arrays are in use, against 98. `rain` 8208 and `rifles` 8109 score as before. In three lesser crowds recall was 0.1 points lower, and the semi-major within 0.6 m.
- **A fault of that fix.** An independent test of it (by a model) stepped half the clocks by 0.1 s, among detectors that are dead for a second. A stepped array's own report
  excused its miss, so ellipses stayed at 59 to 81 m for minutes, against 12 m. A report now excuses nothing if it points at the sound, or within 80 m of it. Those worlds are back at 12 m.
  With bearings alone, a district that was 70 m out went unnoticed for longer. [That is now mostly mended](../a-shift-among-deaf-detectors.md). The figures below are from before this change.
- **Test.** `tests/calibrate/test_checker_in_crowds.py`.

| `crowds` 8314, tied | Cold start | Misses, worst area | Semi-major | Ghosts | Twins | Recall after the cold start | CPU |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 594 s | 2.07, 6.71% | 28.7 m | 1.40% | 2.92% | 98.3%, of the last 6 s | 566 s |
| Now | 151 s | 0.94, 2.11% | 24.8 m | 0.94% | 0.67% | 95.5% | 229 s |
