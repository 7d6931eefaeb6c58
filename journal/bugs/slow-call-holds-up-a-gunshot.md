# One slow call held up a tool's new gunshots

- **Found by** a reading of the code (by a model).
- **How it showed.** While a gateway hung on the alerts of two saws, a shot was not even tried.
- **Cause.** The courier waited for a whole round, for up to 30 s. Apprise also ran all phones' calls in one pool.
- **Fix.** A slow round goes on beside the next, and new gunshots have four calls of their own. Apprise runs on the threads of its own URL.
- **Test.** `test_calls_that_hang_hold_up_no_new_gunshot`.
