# After an upgrade from 0.4.0 a webhook ended 11-51 m from an incident's position

- **Found by** an independent test of the core (by a model).
- **How it showed.** In three of five upgrades under load, a tool's last alert differed from the history's position.
- **Cause.** Release 0.4.0 carries a position into a new epoch by another rule. Its leader stored the epoch by which the tool
  was right, and the new leader trusted that.
- **Fix.** A courier's place has version 2. After one of version 1, the incidents of the last day are sent again as
  corrections.
- **Test.** `test_an_upgrade_opens_nothing_that_a_tool_lacks` in `tests/connectors/test_earlier_releases.py`.
  `test_what_an_earlier_release_sent_is_sent_again_as_this_one_places_it`.
