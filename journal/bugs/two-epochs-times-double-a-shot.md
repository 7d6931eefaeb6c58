# Clocks from two epochs made two events of one old shot

- **Found by:** The property test, `tests/site/test_any_order.py`. The fault was never in a release.
- **How it showed:** After a withdrawal was cancelled, a shot of two days before came back twice, 0.27 s apart.
- **Cause:** Each array's clock was taken from the epoch in which it was sharpest. A clock's sigma is against its
  neighbours, and leaves out the drift that all share between two epochs.
- **Fix:** That shared difference is measured on the clocks that are sharp in both, and taken out.
- **Test:** `test_clocks_that_are_taken_from_two_epochs_keep_one_time` in `tests/site/test_past.py`.
