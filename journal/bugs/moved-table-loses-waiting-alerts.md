# A table lost its waiting alerts if its new or old address was also another table's

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** Three gunshots waited for a dead URL. The operator corrected it to the one that the table for saws
  used, and none of them ever arrived.
- **Cause:** The log keeps one place for each address, and a place could only be passed on whole. So tables that joined
  left one place behind, and a table that parted from another began as a new tool.
- **Fix:** A table that leaves a place takes along the records of its kinds that are still owed, and the lines that were
  not read yet. Those are stored before either place is renamed, so a new leader repeats a move that was cut short.
- **A fault of the first fix:** Phones are numbered by their lines, so an edit of their file passed for moves, and one
  phone's record replaced another's waiting gunshot. Moves now go by the name in the settings, and replace nothing owed.
  That in turn gave all the phones of a moved list one phone's alerts, so each now follows the phone that had its line.
  A further independent test (by a model) corrected a URL and also added or removed a line, and that ranger never got the gunshot
  that waited. Nothing then tells which old URL a new one replaces, so it takes the waiting alerts of all that have gone.
  An independent test of that (by a model) found that a phone so lost the record of having been told, and then missed a retraction.
  It now keeps that. Lines are trusted only if the list keeps its length, and one URL or all of them change.
- **Test:** `test_a_table_takes_its_waiting_alerts_to_its_new_address` in `tests/connectors/test_tables_of_one_tool.py`.
