# A lost answer made two withdrawals, or two tokens

- **Found by** an independent test of the API (by a model).
- **How it showed.** After one dropped connection, `withdraw` made two, and `token issue admin` left a token that nobody had
  seen.
- **Cause.** The client sent the request again, and the service drew a new id each time. Retirements, limits, marks and ties
  could act again too, after later changes.
- **Fix.** The client sends an `Idempotency-Key`, and the change carries a receipt for it. A withdrawal's id follows from
  what it withdraws, so it needs no key.
- **Test.** `tests/web/test_repeats_and_revocations.py`: the first four tests; `tests/cluster/test_guarded_writes.py`:
  `test_copies_of_a_request_that_reach_every_node_act_once`.
