# After half an hour, one engine became a new incident every minute

- **Found by** an independent test of the core, with rendered audio (by a model).
- **How it showed.** With `detect --kind gunshot`, an engine opened a gunshot incident in each minute after its thirtieth. With the default labels those incidents were `other`.
- **Cause.** `--kind` also labelled lasting sounds. After half an hour `detect` reports a source once a minute, and arrays that began to hear it together report together, which passes for a bang.
  Only a saw's incident could rest for over 30 s.
- **Fix.** `--kind gunshot` labels only bangs. A bang of kind `other` is published as `lasting` if most of its reports have lasted over a minute, and any still engine's incident may rest for two minutes.
- **What is left.** The locator still fits those reports' times as onsets. A detector that calls such an engine a gunshot still opens an incident a minute.
- **Tests.** `test_an_engine_that_its_arrays_report_together_once_a_minute_is_one_lasting_incident` in `tests/site/test_kinds.py`, and `test_calling_every_bang_a_gunshot_makes_no_shot_of_a_saw`.
