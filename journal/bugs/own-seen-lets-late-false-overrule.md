# A ranger's own Seen let his late False overrule a Confirmed that he had not been shown

- **Found by** an independent test of the clients and connectors (by a model).
- **How it showed.** One ranger confirmed a shot. Before her page had polled, another tapped Seen, and then False, which took 6 s to land. It stood,
  and hid the shot.
- **Cause.** `Marks-Known` gave the time of the newest mark on show. That was her own, which came in the answer to her request and not with those
  before it.
- **Fix.** Marks that the page has saved itself are always listed as its own, and never as the newest that it showed.
- **Test.** `test_a_ranger_s_own_seen_does_not_show_that_he_knew_of_the_verdict_before_it` in `tests/web/test_map_page_truth.py`.
