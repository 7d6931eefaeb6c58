# A refused alert ignored sections, and a phone got no retraction after a day

- **Found by** an independent test of the connectors (by a model), and a reading of the limits.
- **How it showed.** An opening that a gateway had refused was sent later, although the shot had left the table's sections. A
  withdrawal on the next day left a false alert as a phone's last word.
- **Cause.** A refused opening skipped the filters. And one limit of age served for corrections and retractions alike.
- **Fix.** Every opening is filtered when it is drafted. A retraction by a line of the feed is sent at any age.
- **Cost.** Withdrawing months of reports sends a phone one message for each alert that it had of them.
- **Tests.** The first two in `tests/connectors/test_open_faults.py`.

An incident that began after a backup cannot be retracted once that backup is restored: a history in which it was alerted, and one
in which it never happened, leave the same backup. For a day the site now lists that as a problem, which
`tests/connectors/test_restored_records.py` checks.
