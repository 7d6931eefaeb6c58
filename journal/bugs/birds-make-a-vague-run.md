# A second look made a lasting source of several birds

- **Found by:** `bench.quiet_conditions`, condition `thin-chorus`, seeds 3000 and 3002.
- **How it showed:** Hours after a new site's dawn chorus, each world got a `lasting` or `moving` line of kind `other`, with nine reports and a semi-major of 277 m.
- **Cause:** The first shots gave the arrays rough headings, and the backfill then read the chorus again. Each array has a bird that sings again and again from one side, and some of those rough rays crossed.
- **Fix:** Where clocks rest on receipts, a second look begins no run of kind `other` with a sigma of over 70 m. Both ghosts are gone. Live lines, and those of saws, are as before.
- **Cost:** A far engine in such a site's backlog gets no position.
- **Test:** `test_a_second_look_makes_no_run_of_a_dawn_chorus`.
- **Open:** If the birds' reports are mostly called saws, the same run is still made, and brings a false alert 14 hours late. That was seed 7007.
  Extending the rule to saws was not tried. It would keep a real saw in a backlog from its position.
  Seed 7017 has a run of kind `other` that is sharper than the rule's limit. Of the five ghosts in 20 new worlds, these two remain.
  Seed 8013 has 11 such lines of kind `other`, with semi-majors of 41 to 155 m. It had 15 at commit 472cb4e9. In ten of them, at least half of the reports are of birds that perch within 65 m of one spot,
  and the rest are of birds up to 1 km away. So their rays cross sharply, and the rule does not apply. That seed is an expected failure, and no fix was tried.
