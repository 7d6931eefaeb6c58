# A copy of the feed kept positions from ties that had been undone

- **Found by** an independent test of the clients (by a model).
- **How it showed.** A page was away while wrong ties were set, a shot was fired and the ties were undone. `/v1/restated`
  said false, and the page showed the shot 45 m out.
- **Cause.** It compared only the client's epoch with the one in force. A copy also has lines of the epochs between.
- **Fix.** The epochs on each side of each later change of ties are compared too. Comparing every epoch would read thousands
  for a client that is a day behind.
- **Test.** `tests/web/test_restated_history.py`:
  `test_a_copy_that_has_lines_made_under_ties_since_undone_is_told_to_read_again`.
