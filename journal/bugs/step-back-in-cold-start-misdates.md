# A step back in the cold start misdated shots for 15 minutes

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** All clocks stepped back 60 s before the first calibration. Some 700 of 1,150 shots stood 60 s early, for
  good.
- **Cause.** Site time was set by each array's least delay over the linker's whole window, and deliveries from before the
  step seemed 60 s more prompt.
- **Fix.** A new frame's time is set by the leads that hold now (`clocks/receipts/receipt_offsets.py`).
- **Test.** `tests/calibrate/test_live_clocks.py`: `test_clocks_that_step_back_in_the_cold_start_do_not_set_site_time_back`.
