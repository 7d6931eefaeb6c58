# A restart with the same boot number lost or misdated shots

- **Found by** an independent test of clocks and outages (by a model).
- **How it showed.** Boot counters stood at their greatest value, and the site restarted. Of the next 12 shots at most 2
  stood rightly, and four events were 3,005 s early.
- **Cause.** The former run's clock row covered the new times, so live reports passed for a backlog. A step needed several
  deliveries, or several arrays that leapt alike.
- **Fix.** Once the whole site has stepped, an array's first such reports end its clock. Each run of a boot number has its
  own row, and what the old row misread is solved again.
- **Test.** `tests/calibrate/test_clock_runs.py`:
  `test_a_boot_number_that_recurs_has_a_clock_for_each_run_and_its_misreading_is_recorded`.
