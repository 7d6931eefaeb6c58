# A renamed table neither corrected nor retracted what it had sent

- **Found by** An independent test of the connectors (by a model).
- **How it showed.** After a rename, a withdrawn shot stayed live in EarthRanger and TAK, and new ties moved no earlier one.
- **Cause.** The place was kept by name alone, so everything earlier passed for never sent.
- **Fix.** A place records a digest of its address. A new EarthRanger or TAK table takes from that address's other places their kinds' starts, what the map may show, the amendments that they owed, and the revisions among the last 500 lines that they had not read. Taking the whole place would break the promise that a new name starts from now. **Left:** a webhook, which would take every correction of an idle time for an opening, and a rename in the upgrade's own restart, since older places hold no address.
- **Cost.** A correction can draw in TAK up to a day's incidents from between the two names.
- **Test.** `test_what_one_table_sent_is_corrected_and_retracted_by_its_successor` and `test_a_new_name_takes_over_retractions_and_no_backlog` in `tests/connectors/test_tables_of_one_tool.py`.
