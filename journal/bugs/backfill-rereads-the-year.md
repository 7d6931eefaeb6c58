# The backfill read a whole year again after every epoch

- **How it showed.** From day 341 of `year --seed 1000 --heartbeat 900`, each epoch cost 11 s.
- **Causes.** A clock row from ties had no first report, so mending one owed its array's whole past, and the reports of forgotten boots were then kept as unread.
  Once that array lost its place, each refit moved the end of its rows by half a millisecond, which made all its unread reports owed again.
- **Fix.** A later boot's row names its first report. Unread reports are owed again only when the rows of their own boots and times change.
  The second change alone left four readings of the whole past by day 273. With both, the year ends in about 860 s of CPU, and no sweep spans over 16 days.
- **Wrong at first.** Reports that a vague clock had read got the same rule. They need the further looks: world 5 of `test_any_order.py` doubled a shot.
- **Tests.** `tests/site/test_owed.py`. Only the year's replay shows the first cause.
