# The tie form misreported, doubled and wiped ties

- **Found by** an independent test of the map page (by a model).
- **How it showed.** A lost answer gave Not saved, and a retry a second tie. A slow save wiped the next tie's text. A refusal was off screen, and
  cited a line.
- **Cause.** Every failure was a refusal, and the form was reset whatever it held.
- **Fix.** A lost answer is not sure, and a retry replaces its own earlier try. The form is reset only if unchanged. The cause is scrolled into view,
  without the line.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_tie_whose_answer_is_lost_is_not_called_unsaved_nor_stored_twice`. And the next two.
