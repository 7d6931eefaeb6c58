# A cliff's echo opened an incident of its own, with no caution (mostly fixed)

- **Found by:** An independent test of the shots beyond the rim (by a model).
- **How it showed:** A cliff 540 m beyond the rim echoed each loud shot. Of 42 shots in three worlds, 11 had a second incident that did not say `echo`.
- **Causes:** An echo with no position was known only if it came as its shot passed, or from the same side. One with a position had to be of its shot's moment to within 0.5 s, though a far fix's time is as vague as its range.
- **Fix:** A burst is fitted as the mirror image of each located shot of the last 9 s (`site/bursts/images.py`). If it fits, its line says `echo` and joins that shot's incident. A located image's moment may be out by its semi-major.
  None of the 42 now has a second incident with no caution. Where the echo is fainter than its shot, 28 shots have 29 incidents for 35.
- **Cost:** A far gun that is heard in those 9 s can fit an image too, since a nearly flat front hardly shows its range. It keeps its line, but brings no second alert.
- **Left:** An echo that is located keeps an incident of its own, which says that it may be an echo. In its shot's incident it would drag that incident's position behind the cliff.
- **Tests:** `test_a_far_cliff_s_echo_joins_the_incident_of_its_shot` in `tests/site/test_doubts.py`, and the test after it.
