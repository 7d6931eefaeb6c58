# A busy site left an outage's sounds unlocated, and each handover enlarged the debt

- **Found by:** an independent test of a province on six machines (by a model).
- **How it showed:** ten minutes after a power cut or a pause of 20 s, 27 to 44% of its sounds had no location, and `status` showed nothing.
- **Cause:** there were four, and each shows on one core with a slow backfill. An array had one span of debt, so a takeover's gap stretched it to the present. Progress was kept only after 330,000 reports. A backlog that came beside live reports made those owed too. And old debts had no turn while any recent sweep waited for a job.
- **Fix:** [debts are ranges](../debts-as-ranges.md) that shrink by the window, a backlog's range owes only its late reports, and old debts have a turn every 10 s. Each debt keeps its age, which `status` shows.
- **Test:** `tests/site/test_catching_up.py`. The runs on six machines have not been repeated.
