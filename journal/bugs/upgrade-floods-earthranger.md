# An upgrade sent a tool that was added under 0.3.0 every incident from before it was added

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** EarthRanger had 0 events before the upgrade and 44 after, all red and `new`.
- **Cause.** Release 0.3.0 stored no `first_cursor`, so the upgrade's sweep went back to 0, and an update of an unknown event created it.
- **Fix.** A correction only amends in EarthRanger ([correction-undoes-rangers-work](correction-undoes-rangers-work.md)). A webhook cannot be asked what it has, so where `first_cursor` is unknown its sweep stops at the upgrade. **Left:** that webhook gets no corrections to older incidents, and, as under 0.4.0, it and TAK get the last day's even if they were added later. Nothing stored says when that was.
- **Test.** `test_an_upgrade_from_0_3_0_sends_no_old_incident_that_a_tool_never_had` in `tests/connectors/test_rangers_work_stands.py`. `test_a_webhook_of_0_3_0_gets_corrections_to_what_it_had` there is expected to fail.
