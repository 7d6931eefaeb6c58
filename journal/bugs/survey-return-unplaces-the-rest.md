# A survey that came back dropped the arrays that only sounds had placed

- **Found by** an independent test of positions and history (by a model).
- **How it showed.** Four new arrays with ties joined a site of 42, of which 16 had none. Those 16 became `unlinked`, and 20
  of the next 29 shots among them were lost. It came with [the survey's return](survey-ends-before-all-arrays-are-out.md).
- **Cause.** The survey's map held tied arrays only.
- **Fix.** It borrows the other places from the map before it (`tied/loans.py`), also across a restart, for as long as
  the ties that they rest on stand. None of those shots is now lost, and their median semi-major goes from 7-8 m to 9-12 m.
  Returning only when more is gained than lost was the other option: it still throws right places away.
- **Test.** `tests/calibrate/test_survey_map.py`:
  `test_a_survey_that_comes_back_keeps_the_arrays_that_only_sounds_have_placed`.
