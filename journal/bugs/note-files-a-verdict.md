# A note filed a verdict that its writer had not given

- **Found by** an independent test of the map page (by a model).
- **How it showed.** A note repeated a False that another ranger had just corrected, and hid the gunshot. A note typed between False and Confirmed
  went under False.
- **Cause.** Every mark had to have a verdict, so a note copied the one that the page knew. Reaching for a button also saved the note.
- **Fix.** A note is a mark with the cursor 0, which covers no sound and never stands. A mark with no verdict lost: earlier releases and their clients
  cannot read one. Tapping a verdict leaves the focus in the field.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_note_leaves_the_verdict_that_another_ranger_has_just_corrected`. And the next.
