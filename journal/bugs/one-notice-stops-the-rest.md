# One refused notice, or many expiring tokens, stopped every notice

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** A tool that refused one notice never heard that a node had died. Nor did any tool once 300 tokens neared their expiry.
- **Causes:** Any failure rested the whole tool, and the same notice then went first again. Each token was a problem of its own, and their record passed the 64 KiB of one value.
- **Fix:** A refusal rests only its notice, and those that have failed least go first. Over ten tokens make one problem, with their count.
- **Tests:** `test_a_notice_that_a_tool_never_takes_holds_up_no_other` in `tests/connectors/test_problems.py`, and `test_many_tokens_that_expire_together_are_one_problem` in `tests/web/test_token_expiry.py`.
