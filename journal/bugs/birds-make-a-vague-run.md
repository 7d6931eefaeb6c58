# A second look made a lasting source of several birds

- **Found by:** `bench.quiet_conditions`, condition `thin-chorus`, seeds 3000 and 3002.
- **How it showed:** Hours after a new site's dawn chorus, each world got a `lasting` or `moving` line of kind `other`, with nine reports and a semi-major of 277 m.
- **Cause:** The first shots gave the arrays rough headings, and the backfill then read the chorus again. Each array has a bird that sings again and again from one side, and some of those rough rays crossed.
- **Fix:** Where clocks rest on receipts, a second look begins no run of kind `other` with a sigma of over 70 m. Both ghosts are gone. Live lines, and those of saws, are as before.
- **Cost:** A far engine in such a site's backlog gets no position.
- **Test:** `test_a_second_look_makes_no_run_of_a_dawn_chorus`.
