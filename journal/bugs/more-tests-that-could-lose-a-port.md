# The brokers of tests, and the sites of two test files, could lose their ports

- **Found by** a review of the tests (by a model). No run is known to have failed for it.
- **How it showed.** Before the nodes of `test_surges.py` or `test_resting_site.py` started, another claimant was given all nine of
  their private ports on asking. A stopped broker's port went to a socket that asked for any free one. A message that was published
  straight after a broker's start was refused in 20 tries of 20.
- **Cause.** Those sites were laid out by an `up` that then ended, and its claims ended with it. The broker took a port from the
  range that the kernel hands out, and nothing waited for it to listen.
- **Fix.** The sites are laid out by `bench.ports.lay_out`, like those of other tests. The broker's port is claimed until its test
  ends, and its start waits until it listens.
- **Test.** The faults were in the tests' own set-up. No assertion changed.
