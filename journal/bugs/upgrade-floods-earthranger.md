# An upgrade sent a tool that was added under 0.3.0 every incident from before it was added

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** EarthRanger had 0 events before the upgrade and 44 after, all red and `new`.
- **Cause.** Release 0.3.0 stored no `first_cursor`, so the upgrade's sweep went back to 0, and an update of an unknown event created it.
- **First fix.** A correction only amends in EarthRanger ([correction-undoes-rangers-work](correction-undoes-rangers-work.md)). A webhook cannot be asked what it has, so where `first_cursor` is unknown its sweep stops at the upgrade.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. A webhook from 0.3.0 now gets every correction. Those that may be from before it was added have the type `incident.amended`, and open nothing.
- **Test.** `test_an_upgrade_opens_nothing_that_a_tool_lacks` in `tests/connectors/test_earlier_releases.py`.
