# A gateway that answered after 4 s rang the phone again and again

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** One shot rang a phone 6 times in 80 s, and would have gone on every ten minutes.
- **Cause.** Apprise kept its own timeout of 4 s, and no answer was treated like a refusal.
- **Fix.** A gateway has 25 s to answer. After no answer, a message rests for twice as long as it has been failing. Notices do the same.
- **Test.** `test_a_gateway_that_answers_after_five_seconds_rings_once` and `test_a_gateway_that_never_answers_rings_a_phone_a_few_times`.
