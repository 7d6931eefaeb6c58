# A start from a survey missed, with no directions or with wrong headings (fixed, but for recall)

- **Found by** our own benchmarks of 0.4.0.
- **Cause.** On times alone, reports of two sounds pass for one. A wrong heading lost every sound until its array had seen eight spots.
- **Fix.** 27984a1 makes such lines wait, widens them, and pools the headings' errors: [starting-from-a-survey.md](../starting-from-a-survey.md).
- **Tests.** In `tests/cli/test_survey.py`. `test_arrays_with_no_directions_locate_every_sound_that_four_of_them_heard` is expected to fail.

| `grove`, 200 s | First misses | Ghosts | Recall, 4+ | Semi-major |
|---|---|---|---|---|
| no directions, seed 1003: 0.4.0 | 5.4% | 1.3% | 97.1% | 15 m |
| now | 2.1% | 0.27% | **96.3%** | 20 m |
| fresh: 26001 to 26003 | 0.5 to 2.1% | 0, **0.85**, 0.19% | **84 to 94%** | 19 to 22 m |
| headings 90° wrong, seed 1003: 0.4.0 | 3.8% | 1.5% | 85.6% | 9 m |
| now | 0 | 0 | 100% | 10 m |
| fresh: 26001 to 26003 | 0.2 to 0.4% | 0 to 0.2% | 100% | 11 to 13 m |

**Open.** Without directions, recall misses its target, and ghosts do on some seeds. Four times leave one number to tell a sound from a chance meeting.
Each of the six rules in that journal traded one for the other, and none reached 97%.
