# Late copies of a log's first records made a sound member seem damaged

- **Found by** `test_appends_go_on_when_the_leader_is_paused_or_killed`, which timed out in 3 of 43 runs.
- **How it showed.** A killed member did not resume from its own disk. With a second node lost meanwhile, the site waited. Nothing was lost.
- **Cause.** Copies of the first records landed again after a pause. A stopped member's last values must fit its write-ahead log in one place only,
  and these also fitted at its very start, where only three or five of the 45 could be compared.
- **Fix.** If the write-ahead log is whole from its first entry, a fit that would need earlier values is ruled out. Both kept disks then passed the check.
- **Left.** An older log whose oldest kept puts are copied in this way is still distrusted, and its member rejoins as a learner.
- **Test.** `test_late_copies_of_the_first_records_do_not_hide_a_sound_member_or_a_wrong_index` forces both cases, and shows that an index which has moved to the first place is still noticed.
