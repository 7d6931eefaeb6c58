# Just after an upgrade, retention deleted days that it should have kept

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** With reports from 35, 31 and 30 days ago and from today, a limit of 3 days left only today's.
- **Cause:** The days that have reports were read from the segments alone. So a silence after days that were still in
  the frozen tables was counted by the calendar.
- **Fix:** `Archive.receipts_s` also bisects the frozen tables for their days. The forecast of growth still goes by the
  segments alone: conversion takes the newest days first, and an age that is too short only brings its warning sooner.
- **Test:** `test_a_long_silence_counts_as_one_day_before_the_days_ahead_of_it_are_converted` in
  `tests/cluster/test_retention.py`.
