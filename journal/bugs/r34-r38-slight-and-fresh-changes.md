# A moved array is trusted until it misses sounds, and slight changes go unrecorded (open)

- **Found by** our own benchmarks, and known before.
- **A fresh move cannot be seen.** An array that has been moved sends nothing different until it hears a located sound, so it stays `calibrated` at its old
  place until then. On tied `churn` 2001, seven arrays did, for at most 58 s, where 120 s is allowed. Ellipses missed 0.29%, at 11 m and a recall of 99.98%.
  On a slow site that wait is as long as the silence.
- **An array that is carried out of earshot** sends only false reports, so it spoils no fix, but it is set aside only after some have come or it has fallen silent.
  With one every 10, 50 or 200 s that took 122 to 251, 331 to 622 and 211 to 642 s, on two seeds. Auditing at 2 nats and 4 reports, for 5 and 14, gave 69 to 130,
  287 to 331 and the same 211 to 642 s. That meets 120 s in one run of six, so it was not kept. Silence through located sounds could decide
  it sooner, but a radio outage looks the same until its backlog comes.
  **Fixed:** both now make it `unconfirmed`, which leaves it in use ([evidence-for-states.md](../evidence-for-states.md)).
- **A new array** that rests on a few spots is published as `provisional`, with a wide ellipse: [one-gate.md](../one-gate.md). On `camps` 6211 no array is
  ever both over 50 m out and outside its ellipse, tied or not. Misses are 0.5% and recall 99.87%.
- **Slight changes.** A 5 ms step is 1.7 m of path, and about as large as an onset's own error, so the clock's tracker follows it before it stands out.
  No lower threshold was tried: the present one already declares two changes that did not happen.
- **Tests.** `test_no_moved_array_is_ever_called_calibrated_at_its_old_place` and `test_a_clock_step_of_5_ms_is_recorded`, in
  `tests/calibrate/test_limits.py`, are expected to fail. `test_an_array_that_is_carried_out_of_earshot_is_set_aside_within_two_minutes` passes.

`python -m bench.churn`, on 600 arrays of `fernmoor` 6300 for 600 s. In both trials 95% of the clocks' errors afterwards were under 5 ms.

| Change | 5 ms | 10 ms | 20 ms | 40 ms | 10 m | 10° |
|---|---|---|---|---|---|---|
| Recorded, of 18 | 1 | 6 | 18 | 18 | 12, of which 10 as moves | 18 |

A change inside the linker's window was not measured again.
