# An untied site of 0.3.0 never sent EarthRanger or TAK its older shots

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** Upgraded two days after three shots and then tied, it sent each tool none. Now each gets all three.
- **Cause.** Release 0.3.0 did not record when a tool was added, so only the last day's counted as owed, for fear of [a flood](upgrade-floods-earthranger.md).
- **Fix.** That special case is gone. What is still untied at the upgrade is owed, as after 0.4.0. A site that was tied is sent nothing more.
- **Cost.** Such a tool also gets, once, the untied incidents from before it was added. A missed alert is the worse fault.
- **Test.** `test_what_was_never_sent_for_want_of_ties_is_opened_once` in `tests/connectors/test_earlier_releases.py`.
