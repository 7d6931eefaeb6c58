# "Take back False" could end a Confirmed

- **Found by** an independent test of the map (by a model).
- **How it showed.** With no network, the button stayed after the ranger had tapped Confirmed, and then ended that. "Send it
  anyway" also ended a verdict that came after the one that the banner named.
- **Cause.** The button ignored marks that were waiting, and `release` dropped the check of what had been shown.
- **Fix.** The button is disabled while a verdict on that incident waits. A held mark keeps the verdict that its banner names,
  and sending it anyway adds only that one to those shown. The 409 now carries that verdict. Looking it up with a second call
  lost: on a link that drops calls, the mark was then never held. A second test found that a released verdict kept its old
  place in the queue, ahead of a take-back. It now goes last.
- **Tests.** `test_taking_back_a_false_does_not_end_a_confirmed_that_is_waiting` and the next two, in `tests/web/test_map_page_touch.py`.
