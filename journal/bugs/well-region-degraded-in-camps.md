# A well region is marked degraded among busy camps

- **Found by** the scenario table.
- **How it showed.** `bench/scenarios.py camps --generator second --first-seed 31001 --seeds 1 --ties with` has a well region
  `degraded` for 2.1% of the time, where 1% is allowed. 0.4.0 and 2b142e1 pass.
- **Cause.** Not traced.
- **Fix.** None yet.
- **Test.** None yet.
