# A False that waited in a phone overruled a later Confirmed

- **Found by** an independent test of the clients (by a model).
- **How it showed.** Tapped with no signal and sent when the page next opened, it hid a gunshot that another ranger had
  confirmed.
- **Cause.** The queue of unsent marks, which was new, sent them however old, and a mark is dated by its arrival.
- **Fix.** Before a verdict that has waited is sent, the page looks at the incident. If another's has come meanwhile, the
  ranger is asked. Dating marks by the phone lost: others poll for marks by time, and a repeat must have the same body.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_verdict_that_waited_does_not_overrule_a_later_one_unasked`.
