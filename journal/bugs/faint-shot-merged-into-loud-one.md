# A faint shot was merged into a louder one nearby

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** After all arrays rebooted, 15 of about 1,600 faint shots were located and later merged into a louder sound, within 1.2 s and 340 m of it.
  The pairs were chosen to be hard, and most losses had radios that lost 30 to 50% of reports, or detectors that were deaf for 0.5 s or more. With neither, one world lost 3 of 60.
- **Causes.** Under rough clocks, a sweep took two of the faint shot's three reports in place of the loud one's own, and so owned its event. And if each array
  gives only one report of two sounds, they pass for copies by two groups of clocks.
- **Fix.** A second look that keeps most of one event takes no second event's reports from arrays which the first has too. That world now loses one, whose event had mixed both shots.
  Events of different kinds are no copies.
- **Wrong at first.** Without asking that most of the first event be kept, two events that each mixed both shots could no longer be put right.
- **Then.** Two sounds of one kind were still merged if each array's radio lost one, or its detector was deaf for one. They now stay two if the counters skip just where the
  other report would be, more often than they skip elsewhere, or if only arrays beyond the first sound's heard the second, within the dead time (`site/backfill/unreported.py`).
  An array with no other report or heartbeat within a minute shows no skip.
- **Test.** `test_a_second_look_does_not_swap_a_faint_sounds_reports_into_a_loud_one` in `tests/site/test_arbiter.py`. In `tests/site/test_copies.py`,
  `test_a_gunshot_is_no_copy_of_a_sound_of_another_kind` and the three after it.

## Merging only on proof of a step

Copies are received together, so the earlier one's reports seem slower by the time between the two. Where both events' reports took equally long, the clocks agree, and the
events now stay two whatever the counters say (`were_received_apart`). `test_receipts_tell_two_shots_from_a_step_of_clocks` has both cases.

A backlog has no such receipts, and these two histories give the same reports. In one, a gun fires once, and five of fourteen clocks are 1.2 s ahead. In the other it fires twice, 1.2 s apart,
and those five arrays lose their first report and the other nine their second. With no neighbouring report a counter shows nothing, since it may start anywhere. At any rate of loss,
every array loses exactly one of two at most once in 16,000 pairs, so they are merged. That case is a test again, expected to fail. So is that of two close guns
before the dead time is learned, where the second is never published and so nothing is merged.

## A ring of arrays, before the dead time is learned

If a faint shot deafens its arrays, those that report a louder one make a ring round them. Stepped clocks are mixed among the rest, or lie to one side. So such a ring now keeps two events apart
for up to 1.5 s, whatever dead time has been learned. `test_a_faint_shot_is_no_copy_of_a_loud_one_before_the_dead_time_has_been_learned` passes.

The cost was counted on drawn layouts, with no replay. Of true copies, under 0.2% make a ring where the stepped clocks are scattered, and none where they are 30 or more neighbours.
Where they are 12 neighbours 0.8% do, and where they are 6, 3.7%. This rule no longer merges those.
