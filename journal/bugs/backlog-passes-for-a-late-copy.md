# A shot in a backlog was merged into a later sound

- **Found by:** An independent check of a record against the promises (by a model), after a power cut.
- **How it showed:** A right event (7 reports, 16 m) was retracted as a copy of a vague one (3 reports, 356 m) of another sound, 7.7 s later and 204 m away.
- **Cause:** An event counts as a copy that was [read across a step](shot-doubled-across-a-long-step.md) if its reports all seem late by the time between the two. A backlog's reports seem so too, if it comes in one burst just as the other sound is made.
- **Fix:** The receipts are no evidence if most of the reports came within 4 s of another from their array whose delay differs by over 4 s, by that array's own clock (`were_queued` in `site/backfill/unreported.py`). On the recorded archive the pair is now kept.
- **Not chosen:** To ask for a recorded step would undo the older fix, whose steps were never recorded. To ask for a sharp heir would still merge two sharp sounds.
- **What remains:** A backlog in which most arrays have nothing else from 4 s before or after shows no burst. A true copy made within 4 s of its step, on a busy site, can pass for a burst, and is then left to the search by recorded steps.
- **Test:** `test_a_shot_is_no_copy_of_one_that_is_fired_just_as_its_backlog_comes`.
