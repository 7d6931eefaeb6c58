# A moved district seemed never to be dropped (no bug)

- **Found by** rerunning the script of [frame-name-reused-after-restart](frame-name-reused-after-restart.md). In 2 runs of 7 it waited 215 s in vain for a district that had been carried 3 km to be dropped.
- **Cause.** The script waits for a moment at which none of the district's arrays has any frame. An array keeps its old frame, as `suspect`, until it has sent 40 more reports.
  One at the rim can take longer than the others take to get their new frame, and then there is no such moment.
- **Evidence.** Of 14 live runs that were traced, 5 had one `suspect` array in `f2` beside 42 or 55 in `f3`. In those and a dozen more, no array was `calibrated`
  in the old frame after 30 to 38 s. That is how long 45 unexplained reports an array take there, after which the linker is asked.
- **Fix.** None is needed.
- **Test.** `tests/calibrate/test_map_evidence.py`: `test_a_busy_site_that_is_moved_with_no_reboot_is_out_of_use_within_a_minute_and_gets_a_new_frame`.
