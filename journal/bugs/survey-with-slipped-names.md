# A survey whose names had slipped a row stayed in force

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** Each of 30 ties bore the next array's name. After 600 sounds all 30 arrays were still `calibrated` at
  wrong places, 578 sounds were lost, and the other 21 stood 280 m out.
- **Cause:** A survey's arrays are checked by the sounds that it locates, and it located almost none. The map from sounds was
  right after 74 s, but could take over only once it was tied, and none of the ties agreed with it.
- **Fix:** If that map has the survey's arrays and has set their ties aside, both maps hear the last 3,000 reports
  (`tied/contest.py`). With twice as many located, it takes over untied, and the backfill corrects the past. Disagreement
  alone would not do, since a map from sounds can be wrong and vague ties can be right. All 600 sounds are now located, also
  with 16 or 22 of the names slipped. Arrays that report no directions make no map from sounds, so such a
  survey of them needs another check (`half-slipped-survey-guesses.md`).
- **Test:** `tests/calibrate/test_survey_contest.py`.
- **Since:** If half of a small site's ties shared an offset of 220 m, each half located a sound apart. The survey's map held
  80 to 87% as many reports, and stayed in force with its twins. The contest now counts pairs of reports within a sound.
  The map from sounds had 1.6 to 1.8 times as many there, and wins with 1.4.
