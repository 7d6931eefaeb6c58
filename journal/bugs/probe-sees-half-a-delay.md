# A link that turned slow during a probe was taken for half as slow

- **Found by:** A failure of the test of satellite links on a full machine.
- **How it showed:** Two replicas measured 304 ms of a 600 ms round trip, and kept election timeouts of 1.2 s and not 2.4 s.
- **Cause:** A round trip is the least of three probes, and only the answer of the first had been delayed.
- **Fix:** A first probe that is much quicker than the next two is replaced by a further one.
- **Test:** `test_a_probe_that_the_onset_of_a_delay_overtook_does_not_count` in `tests/cluster/test_links.py`.
