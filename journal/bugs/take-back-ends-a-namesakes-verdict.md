# A take-back ended the verdict of a ranger with the same label

- **Found by** an independent test of the clients (by a model).
- **How it showed.** With two tokens that had no label, taking back one's False erased the other's Confirmed.
- **Cause.** A mark knew its author only by the label, which is optional and need not be unique.
- **Fix.** A mark stores its token's id. Marks of earlier releases have none and are compared by label, so their
  verdicts stay as they were.
- **Test.** `tests/web/test_take_back.py`.
