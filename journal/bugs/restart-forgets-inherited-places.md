# A calibrator that had restarted gave up places that it could not learn again (fixed)

- **Found by** the fault test of districts, in which a district splits after an array has been carried into it.
- **How it showed.** The carried array's earlier placement vanished from every later epoch. In a second test, a quiet tract's sigmas
  rose from 0.9 m to 11 m after its district had moved.
- **Cause.** Once half of a frame's placements had outgrown their inherited priors, all priors were dropped. The rest were then solved from
  a few distant sounds, and one whose sigma passed 15 m was withdrawn. A placement that has ended never gets more evidence.
- **Fix.** An inherited placement with thin new evidence stays out of the solve, and follows its neighbours. One that has ended is never withdrawn for its sigma.
- **Tests.** `tests/cluster/test_district_faults.py` and `tests/cluster/test_moving_districts.py`.
