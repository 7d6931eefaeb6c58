# Two shots at nearly one spot ended as three events

- **Found by** the project's test of troubles in any order (seeds 102, 120 and 419).
- **How it showed.** Two shots 10 to 70 m apart, within 0.5 s, while the clocks were rough or had just been. Both were located, and so was a third event of 3 or 5 of their reports.
- **Causes and fixes.**

  | Seed | Cause | Fix |
  |---|---|---|
  | 120 | A sweep mixed the two shots. Each event kept its own reports, and the arbiter published what was left of the mixture. | A sound of which stronger events hold over half is not offered. |
  | 102 | A sweep found the whole shot, with two of the third event's three reports. Vague clocks may not break up an event, and 2 is under 70% of 3. | A sound that takes all but one of an event's reports is the same sound. |
  | 419 | Two events each mixed two shots. A sweep's first shot was no better than its event. The second then took its own reports, which left two events of the first. | A sound whose reports several events hold is offered again after the rest of its window. |

- **Tests.** `test_a_second_look_that_mixes_two_events_makes_no_third_of_their_unlisted_reports` in `tests/site/test_arbiter.py`,
  `test_two_events_that_mixed_two_shots_do_not_end_as_halves_of_the_first` in `tests/site/test_past.py`, and seed 102 of `tests/site/test_any_order.py`.
