# A test that stopped its site lost the port to another test

- **Found by** CI, which refused a release for it.
- **How it showed.** `test_a_trial_alerts_nobody_until_it_is_restored_as_the_real_site` got "cannot listen on 127.0.0.1:8401".
- **Cause.** `up` takes the first free port from 8401, and its claims end with it. So any other test's `up` took that port as soon
  as this one had stopped. The private ports, which are drawn at random, had the same fault with a smaller chance, and so had the
  ports that the check of promises drew.
- **Fix.** Each process claims a block of ports for its whole life, in `bench/ports.py`, and tests lay their sites out on those.
  Two tests that never rely on a port of a stopped site still let `up` choose.
- **Test.** The fault was in the tests' own set-up. The failing test is unchanged.
