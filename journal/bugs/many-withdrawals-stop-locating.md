# Withdrawing many arrays stopped live locating, and late lines went unmarked

- **Found by:** An independent test at the limits (by a model).
- **How it showed:** After 160 of Fernmoor's arrays were withdrawn at peak, under one sound in 50 came within 2 s for a minute, and the leader changed again and again. Lines came 3 to 8 s late with `delayed` false.
- **Causes:** Each step of a core took a step of every withdrawal's reading, up to three times over, and each reading read the same pages. Nothing bounded the repair jobs together. Lines were stamped as their step began.
- **Fix:** One reading serves all withdrawals, a page at a time. All repair jobs share 50 ms of a step, and the next step begins with those that were left out. A batch says when it was closed, and the ledger stamps its lines
  and judges `delayed` by that, as it already did when another part had written later.
- **Options that lost:** Advancing one reading a step bounds the step, but reads the feed 160 times. Stamping in the core would mean rewriting lines that the ledger can already restamp.
- **Left:** One job's step is still as long as that job makes it.
- **Tests:** `tests/site/test_bounded_steps.py`, and `test_a_line_is_stamped_when_its_step_ends_and_is_marked_by_that` in `tests/store/test_many_writers.py`.
