# Reports that were given back fell under a withdrawal that began after they were received

- **Found by:** An independent test of the cluster under faults (by a model).
- **How it showed:** An array was withdrawn from the moment of its theft. Its 40 earlier reports then came back from a
  replaced history, and none counted.
- **Cause:** They were stored with the present time as their receipt. For the same reason, a withdrawal of the span in
  which they had really come missed them, and they ended their array's retirement.
- **Fix:** The ledger keeps each one's first receipt, and withdrawals and retirements go by that.
- **Left:** If the same report was also sent to the site itself, it keeps the site's time of receipt, even if that is the
  later one.
- **Test:** `test_only_the_shots_whose_reports_count_by_their_first_receipts_are_located` in
  `tests/cluster/test_giving_back.py`.
