# A given-back quota lifted a token's limit to some arrays

- **Found by** an independent test of giving back (by a model).
- **How it showed.** The site limited a token to one array. On cut-off replicas an admin later changed only its quota. Once
  that was given back, the token could report for any array again, and no fault said so.
- **Cause.** Of two copies of a token, the one that was changed last replaced the other whole.
- **Fix.** A token records when each limit was set, and each is taken only if it is the later.
- **Test.** `cluster/test_given_tokens.py::test_each_limit_of_a_token_is_the_one_that_was_set_last_in_either_history`.
