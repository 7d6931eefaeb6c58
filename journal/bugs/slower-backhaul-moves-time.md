# A backhaul that turns slower moved the site's time

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** Every link was 2 s slower for 33 minutes. All 353 shots of that time were dated 2 s late. At 40e3c2e
  229 were, and in release 0.4.0, 122.
- **Cause.** The check of the site's time believed any lag that it saw twice. Since 58ecfc8 it mended that as a step of all the clocks from its
  first moment, so the shots before the check were made wrong too.
- **Still open: the first and third rules below were undone.** An independent test (by a model) put a server's clock forward by 3 s. Hours later all 180 shots
  were 3 s early and marked `delayed`, and would have been for five days. The evidence of heartbeats stays. Not tried: trusting the link for an hour only,
  and then following the lag from that moment on.
- **What was tried.** A shared link slows down far more often than all clocks step back, so a step now needs evidence.
  - A lag of under 4 s that has risen faster than crystals can drift is put down to the link (`growing/upkeep.py`). Drift on top of it is still followed.
  - Heartbeats give new evidence (`state/jumps.py`). Their timer runs on through a step, so one gap seems short by just as much as the reports have
    become late. A slower link leaves the gaps as they were. Such a step is mended within about a period, where it took up to eleven minutes.
  - If three clocks in four have stepped in the last day, they share an unsteady time source, and a lag is believed as before. Without this, world 10 of
    `tests/site/test_any_order.py` had 448 shots 1.8 s early.

  None of the 353 shots is now misdated, with lags of 2 or 3.5 s.
- **Its cost.** A step back of all clocks by under 4 s with no evidence looks the same, and so does a step forward of the service's clock. They were mended in eleven minutes,
  and now by 0.6 s a day. A link that stays slow is followed at that rate too. Twelve of the first 400 worlds of `tests/site/test_any_order.py` step all
  their clocks back by 1 to 4 s. Of the ten that were run, 227 has no evidence and has 600 shots 3.8 s early, where it had none.

| Way | Why not |
|---|---|
| Never give the link's part up | One mistake would stay for good. |
| Hold the lag until drift could explain it, then take it whole | After a day, that would misdate the whole day at once. |
| Judge by whether the clocks share a time source | Clocks that do are right while the link is slow, too. |
| Allow crystals 21 ppm between checks | A quiet site with a shared drift of 25 ppm was 1.8 s out (p90), against 1.0 s. It is 45 ppm. |

- **Test.** `tests/calibrate/test_site_time.py`, where lags of 1 and 6 s, and a quick repair of a step with no evidence, are expected to fail. So is
  `test_a_backhaul_that_turns_two_seconds_slower_moves_no_time` in `test_lone_sounds.py`.
