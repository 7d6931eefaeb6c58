# A paused search process hung every search, and the alerts behind one

- **Found by** an independent check of clients' histories under faults (by a model).
- **How it showed.** `GET /v1/events` gave no answer for 98 s, and the next shot was never alerted.
- **Cause.** Sending to a helper process and receiving from it had no limit. The pools of the calibrator and the backfill had
  one only for the first byte of an answer.
- **Fix.** `Helper.send` and `Helper.receive` kill a helper that has stalled. The search then runs in the node, as it does
  when the helper dies.
- **Test.** `test_many_move_to_a_process_whose_loss_costs_no_answer`,
  `test_a_paused_worker_is_not_waited_for_in_the_middle_of_a_message`.
