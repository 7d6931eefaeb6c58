# A renamed table neither corrected nor retracted what it had sent

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** After a rename, a withdrawn shot stayed live in EarthRanger and TAK, and new ties moved no earlier one.
- **Cause.** The place was kept by name alone, so everything earlier passed for never sent.
- **First fix.** A place records a digest of its address. A new EarthRanger or TAK table takes from that address's other places their kinds' starts, what the map may show, the amendments that they owed, and the revisions among the last 500 lines that they had not read. Taking the whole place would break the promise that a new name starts from now.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. A tool is found by its address, or else by a table's name, so either may change and the waiting alerts are kept.
- **Test.** `test_a_changed_table_keeps_the_alerts_that_were_waiting` in `tests/connectors/test_tables_of_one_tool.py`.
