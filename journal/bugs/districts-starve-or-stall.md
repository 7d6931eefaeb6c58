# A district stopped on a busy machine, and mended no reboot during a solve

- **Found by** reading, after the province ran on separate machines.
- **Cause.** Districts ran under `SCHED_IDLE`, which leaves 0.3% of a core that another program fills. Their solves ran inside a round, for 7 s of CPU time.
- **Fix.** A starved process leaves the idle policy, and one that could not leave it never takes it. A published map is solved on a thread of its own.
- **Not covered.** The rounds of a growing map still take up to 9 s of CPU time.
- **Tests.** `test_a_district_does_not_stay_idle_on_a_core_that_another_program_fills`, `test_a_district_mends_a_reboot_however_long_its_solve_takes`.
