# A backhaul that turns slower moved the site's time

- **Now.** The time is right if gateways state ages, if the slow link is between the radio server and the service, or if regular heartbeats show a lag of under 4 s to be the link's. A step of the
  service's own clock is seen against uptime and followed at once. With no witness, `time` follows the lag and [the line's bounds](../time-as-an-interval.md) hold the truth. The hour's wait is gone.
- **What cannot be seen.** A link that slows while its arrays have no steady lead, as round a reboot or in a silence of days, leaves no trace. Later sounds were dated late beyond their bounds in 7 of 40 worlds
  with slow links. The bounds now [allow for it](../unseen-lags.md), and `time` is still late.
- **Tests.** `tests/site/test_time_bounds.py`, `tests/calibrate/test_site_time.py` and `tests/connectors/test_server_clock.py`. Four cases asked for a right `time` with no witness, and were expected to fail. They now ask that the bounds hold.

## Up to release 0.5.0

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** Every link was 2 s slower for 33 minutes. All 353 shots of that time were dated 2 s late. At 40e3c2e
  229 were, and in release 0.4.0, 122.
- **Cause.** The check of the site's time believed any lag that it saw twice. Since 58ecfc8 it mended that as a step of all the clocks from its
  first moment, so the shots before the check were made wrong too.
- **Fix, for arrays with regular heartbeats** (`clocks/site_time/lag_cause.py`).
  - If most arrays' heartbeats kept their period through the start of a lag of under 4 s, their clocks did not step. The link gets an hour, and the lag is followed from then on.
  - Any other sudden lag is a step from its start, as before.
  - Clocks that stepped by over 20 s in the last day are checked as soon as their leads have moved, and not at the next ten minutes.
  - A backlog is put in order by its counters, where they run, before a step back is dated in it. By the order of delivery, world 305 had 23 shots misdated and 21 doubled.
- **Result.** The calibrator alone on `grove`, with a shot every 5.6 s and links 2 s slower for 33 minutes. The share of that spell's reports that its
  last calibration reads a second out is below. Release 0.4.0 also moved the time before the spell, but did not publish its shots again, so this is not its count of
  misdated shots. The first test's own script was not at hand.

  | | 0.4.0 | Before | Now |
  |---|---|---|---|
  | With heartbeats | 100% | 99% | 0% |
  | Without | 100% | 99% | 99%, by the same rule |

  World 305 of `tests/site/test_any_order.py` has a few shots misdated within 4 s of its step, where it had 484.
- **Wrong at first.** The dating of steps moved the chosen moment back to the lag's start, on the strength of a few reports that were held up. It now leaves
  that moment alone, unless the calibrator restarts while it still has those reports. And the radio's delays were learned during the hour, so the link's recovery passed for a step of 0.4 s.
- **Its cost.** With regular heartbeats, a server's clock that is put forward by under 4 s is followed after 60 to 75 minutes, where it took about eleven, and after up to five hours on a quiet site. So is a
  step back of clocks whose heartbeats step with them, unless counters show it.
- **Still open.** Without regular heartbeats, the reports of a slower link are those of a step back, byte for byte, so one of the two must be read wrongly.
  Following such a lag only from the check on was tried. It misdated 72% of the slow spell's reports in place of 99%, but [left hours of shots early](quiet-step-back-stays-early.md) after a real step, and was undone.
  A restart ends the hour early, and a link that is slower after an outage which lost heartbeats gets no hour. A step back within a slow spell left up to 11 shots doubled.
- **An earlier fix was undone, but for its second rule.** After a server's clock was put forward by 3 s, it left shots [early for days](corrected-server-clock-not-followed.md). The rest of this file is of that fix.
- **What was tried.** A shared link slows down far more often than all clocks step back, so a step now needs evidence.
  - A lag of under 4 s that has risen faster than crystals can drift is put down to the link (`mapping/solve_scheduler.py`). Drift on top of it is still followed.
  - Heartbeats give new evidence (`clocks/receipts/jumps.py`). Their timer runs on through a step, so one gap seems short by just as much as the reports have
    become late. A slower link leaves the gaps as they were. Such a step is mended within about a period, where it took up to eleven minutes.
  - If three clocks in four have stepped in the last day, they share an unsteady time source, and a lag is believed as before. Without this, world 10 of
    `tests/site/test_any_order.py` had 448 shots 1.8 s early.

  None of the 353 shots is now misdated, with lags of 2 or 3.5 s.
- **What that cost.** A step back of all clocks by under 4 s with no evidence looks the same, and so does a step forward of the service's clock. They were mended in eleven minutes,
  and now by 0.6 s a day. A link that stays slow is followed at that rate too. Twelve of the first 400 worlds of `tests/site/test_any_order.py` step all
  their clocks back by 1 to 4 s. Of the ten that were run, 227 has no evidence and has 600 shots 3.8 s early, where it had none.

| Way | Why not |
|---|---|
| Never give the link's part up | One mistake would stay for good. |
| Hold the lag until drift could explain it, then take it whole | After a day, that would misdate the whole day at once. |
| Judge by whether the clocks share a time source | Clocks that do are right while the link is slow, too. |
| Allow crystals 21 ppm between checks | A quiet site with a shared drift of 25 ppm was 1.8 s out (p90), against 1.0 s. It is 45 ppm. |

- **Tests of the present fix.** `test_a_backhaul_that_turns_two_seconds_slower_moves_no_time` in `tests/calibrate/test_lone_sounds.py`, the last three of `tests/calibrate/test_site_time.py`,
  and the last of `tests/site/test_any_order.py`. A lag with no heartbeats or irregular ones, one of 6 s, and a quick repair of a step with no evidence are expected to fail.
