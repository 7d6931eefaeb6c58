# A step and its reversal inside one backlog go unseen

- **Found by** an independent test of busy sites (by a model). [Time](../../docs/time.md#limits) had the limit, but no test showed it.
- **How it showed.** Twelve of 36 arrays were cut off for two minutes. Their clocks stepped forward by 3 s, and back 30 s later.
  Of that outage's 228 shots, 23 stayed doubled, and 20 lines lay outside their bounds on time. Every ellipse held.
- **Cause.** A backlog's receipts say nothing of its clocks, and the live reports before and after it agree. So nothing starts a search for a step.
- **What cannot be known.** Where only the stepped arrays hear a shot, its reports are exactly those of true clocks and a shot 3 s later.
  Bounds that held in both histories would span the whole outage, for every backlog.
- **What could be.** On a busy site the other arrays hear some of the same shots, and that run of doubles shows both steps. No search for such a pair was built.
- **The answer now.** Such lines say `steady_link_assumed`, and their copies `may_repeat`. With stated ages the bounds hold.
- **Test.** `test_bounds_hold_or_say_what_they_assume_between_a_step_and_its_reversal` in `tests/site/test_time_bounds.py`.
