# While a withdrawn token went on sending, a second token's copies reached neither the calibrator nor the locators

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Two gateways brought every report, the withdrawn one sooner. A new site had no epoch after 240 s. On a calibrated one, 179 of 179 sounds came about 24 s late.
- **Cause.** The calibrator was told once what is spared. The core dropped each report before its copy came.
- **Fix.** Both are told what has been spared before they read on. They take reports only in order of id, so they stop at a withdrawn one for as long as recent copies have taken, up to 1 s for the core and 60 s for the calibrator. With no such copies nothing waits.
- **Options that lost.** Storing the copy as a new report would count it twice once the withdrawal is cancelled. Delaying the withdrawn token's requests fails if one relay posts to both in turn.
- **Cost.** In that state every sound waits up to 1 s more, and the core is sent one bit for each report since the withdrawal with each batch.
- **Left.** A copy that is later than the wait is still only the backfill's: the case of 3 s of the first test is expected to fail.
- **Test.** `test_shots_are_located_live_while_a_withdrawn_token_keeps_bringing_them_first` and `test_the_calibrator_reads_what_a_second_token_brings_after_a_withdrawn_one` in `tests/cluster/test_copies.py`.
