# After a salvage, a report that was sent again counted twice

- **Found by** An independent test of the store (by a model).
- **How it showed.** Two tokens had brought differing versions, and the first's block was damaged. The second token's counted not at all. Once it was sent again and the first token was withdrawn, it counted twice.
- **Cause.** The salvage kept the reserves of lost reports, and the rows that let them stand in.
- **Fix.** The first reserve of a lost report becomes the report, and later ones become its reserves. Dropping the rows would also have ended the doubles, but would have hidden reports that can be read and may have been counting.
- **Test.** `test_one_version_of_a_report_counts_whichever_part_was_lost` in `tests/cluster/test_salvage.py`.
