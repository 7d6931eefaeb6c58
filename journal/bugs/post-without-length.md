# A report that was posted with no Content-Length got 200 and was dropped

- **Found by** An independent test against other software's habits (by a model).
- **How it showed.** The answer was `{"accepted":0,"rejected":[]}`.
- **Cause.** HTTP takes such a request for an empty one.
- **Fix.** Every call that takes a body answers 411, and the sender is listed by `soundfix device-faults`.
- **Test.** `test_a_post_with_no_length_is_refused_and_its_sender_named` in `tests/web/test_device_habits.py`.
