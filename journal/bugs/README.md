# Bugs

## Open bugs

Each row says what goes wrong, and how often if that is known. Its tests, under `tests/`, are expected to fail, and the run
fails once a strict one passes. A row with no such test may say why. To close a bug, take its tests' marks off and delete its row. [Limits](../../docs/limits.md)
has the limits of the design, of which some are here too because they have such a test. The
[glossary](../../docs/glossary.md) defines the terms.

### Wrong answers

| What happens | Expected failure |
|---|---|
| In test worlds with many reboots, outages and steps of clocks, about one shot in 100,000 stays doubled. One in 19,000 is lost, often because another was fired within 20 m and 30 ms of it. About one in 4,000 gets a wrong `time`, which the line's `time_earliest` and `time_latest` allow for. | `site/test_any_order_long_outages.py::test_no_shot_is_lost_in_an_outage_of_two_months_in_which_some_clocks_step`<br>`site/test_any_order_open_worlds.py::test_each_shot_of_that_backlog_has_its_right_time`<br>`site/test_any_order_unmended_worlds.py::test_a_first_line_that_has_one_report_of_another_shot_is_within_its_bounds` |
| After a step of a second on a slow radio, 3 to 27% of sounds are published twice for a while, and up to 0.9% stay so. The copies say `may_repeat`, unless one is too vague to join its incident. A step of 0.2 s or less in many clocks at once takes up to 80 s to mend. If neighbours step at different moments, some reports from between those can stay that far out. | `calibrate/test_limits.py::test_a_slow_radio_s_step_of_a_second_leaves_every_sound_its_position`<br>`calibrate/test_checker.py::test_the_reports_just_after_a_district_s_slight_step_are_timed_rightly_at_once` |
| A step of over 4 s inside a backlog is found only when its array delivers live again. Until then the backlog's later reports are misdated, within their lines' wide bounds. | `calibrate/test_steps_in_long_backlogs.py::test_a_step_of_six_seconds_is_found_while_its_backlog_drains` |
| After about one slight step of many clocks in 15, clocks that did not step are listed as stepped too. Rarely, site time is then out by that step until its next check. No position is wrong. | `calibrate/test_dating.py::test_a_slight_step_is_put_down_to_the_clocks_that_took_it_whenever_the_rounds_fall` |
| A step of clocks that is [undone within the same outage](steps-that-cancel-in-a-backlog.md) goes unseen. Shots from between the two can stay doubled, and lie outside their bounds on time. Such lines say `may_repeat` and `steady_link_assumed`. | `calibrate/test_steps_in_long_backlogs.py::test_a_step_that_is_undone_within_its_outage_is_dated` |
| On a slow radio, a step forward of all clocks by a second or two [takes a minute or more to find](staggered-steps-stay-doubled.md). Sounds are dated late until then, within their bounds. | `calibrate/test_steps_on_a_slow_radio.py::test_a_step_forward_of_all_clocks_is_found_within_a_minute` |
| If many of a site's links are many seconds slower from the start, or turn so during quiet weeks, and state no ages, each part [locates its own copy](../a-delay-for-each-link.md) of a sound until one or two hundred shots have joined them. The slow part dates its copies late until then. If under a quarter of the arrays are on the fast link, they stay out of use, and all times stay late. Those lines say `steady_link_assumed`. | `calibrate/test_unequal_links.py::test_a_fifth_of_the_arrays_that_are_alone_on_the_fast_link_come_into_use` |
| At peak, about one first line in 29,000 is made of one report each from three simultaneous shots, and as few mix two. They are retracted or corrected within seconds. | `locate/test_rivals.py::test_one_report_each_of_three_shots_never_makes_a_line`<br>`locate/test_close_shots.py::test_both_shots_of_a_pair_stand`<br>`site/test_any_order_rare_worlds.py::test_no_line_is_made_of_two_shots_while_clocks_are_rough_after_a_reboot` |
| If a run of a survey's names has slipped a row, the first one to four shots there may be hundreds of metres out until they are [located again](../../docs/internals/map-from-ties.md#faults). Those lines say `unconfirmed`. A slip by two rows can pass for one, and along a single line of arrays no slip is mended this way. There, shots can miss until sounds have refuted two ties at the slip's end. Rightly tied arrays beyond the run [may be set aside](right-neighbours-set-aside.md) until a shot falls among them or the file is corrected. | `calibrate/test_slips.py::test_the_first_sounds_are_not_put_where_slipped_rows_happen_to_fit_them`<br>`calibrate/test_tie_matching.py::test_right_arrays_beyond_a_slipped_run_stay_in_use`<br>`calibrate/test_tie_matching.py::test_no_array_stays_in_use_at_a_slipped_tie_along_a_line` |
| If a group of adjoining ties shares an offset, shots can miss until three to seven have been heard across its border. An offset of 35 m left up to 3 misses in 12 shots on 36 arrays. Offsets of 70 to 98 m left 8 to 27 misses on sites of 216 to 240 arrays. | `calibrate/test_seams.py::test_ellipses_cover_a_slight_shared_offset_from_the_first_shots` |
| If arrays change spots with no new ties, the first lines among them may be hundreds of metres out. If they rebooted and took each other's spots, about four shots put them back. Those on new spots return one by one, and a third may stay in use at wrong places for the first four shots. They say `unconfirmed`. Ellipses there are up to 520 m until each has fitted about seven sounds, and a second or third shot can still miss by up to 280 m. Such an array [stays `calibrated`](../earning-calibrated.md) until shots speak against it, which takes one to six if it rebooted, and can take over twelve if it did not. | `calibrate/test_tied_mending.py::test_arrays_that_changed_spots_at_a_brief_reboot_are_set_aside_and_found_again` |
| On a map from ties, if the radio's delay grows by over a second a kilometre, the site's first shot or two may be up to 200 m out, and up to 55 m outside their ellipses. Most are corrected within seconds, or after later shots. | `calibrate/test_tied_shared_errors.py::test_the_very_first_shot_holds_where_lags_grow_faster_still` |
| On a new quiet site in strong wind, up to 3% of ellipses miss, most by a few metres. | `calibrate/test_tied_wind.py::test_a_shot_at_the_rim_lies_in_its_ellipse_after_a_gale_has_turned` |
| A tie that puts a corner array 100 m too far out may never be set aside. That array stays `unconfirmed`, and inside its ellipse. | `calibrate/test_tied_mending.py::test_a_tie_that_puts_a_corner_array_too_far_out_is_set_aside` |
| A site that is [laid out again elsewhere](site-laid-out-alike-elsewhere.md), with the same layout and headings and no new ties, has its shots put at the old place. | `site/test_tied_site_carried_off.py::test_no_shot_is_put_at_the_old_site_of_one_that_is_laid_out_alike_elsewhere`<br>`calibrate/test_unseen_moves.py::test_a_site_that_is_laid_out_again_elsewhere_in_the_same_pattern_does_not_vouch_for_its_old_frame` |
| A map from ties needs about five shots to show that its ties lack their minus sign. A site with only two ties never shows it. | `calibrate/test_handedness.py::test_ties_without_their_signs_give_no_latitude_after_the_first_shot`<br>`site/test_unchecked_ties.py::test_two_ties_without_their_signs_misplace_no_sound` |
| A bend of the map spoils ellipses for its first 15 s at peak, and a slit in it for up to 42 s. A district that is shifted in heavy rain is noticed only after the rain. | `calibrate/test_checker.py::test_a_slight_or_smooth_fault_stops_being_published_within_half_a_minute`<br>`calibrate/test_checker.py::test_a_shifted_district_is_taken_out_within_half_a_minute_in_a_downpour`<br>`calibrate/test_checker.py::test_the_arrays_that_a_slit_leaves_wrong_have_wide_ellipses_within_seconds` |
| On a large map, a [smooth bend](../a-bend-from-residuals.md) or a shifted district spoils the ellipses there for 10 to 35 s. A bend takes about three minutes to mend, and ellipses there are 25 to 80 m meanwhile. Among detectors that are dead most of the time, one array of a shifted district stayed 60 m out for up to three minutes in one world of 18. | `calibrate/test_checker.py::test_ellipses_soon_hold_a_smooth_bend` |
| Districts that touch with no margin between them each publish the sounds there, until the copies are retracted. A province's cold start had left 0.04% of its sounds doubled when two thirds of it were mapped, and one from fixes 0.2%. | `districts/test_mended_borders.py::test_districts_that_touch_with_no_margin_double_no_sound` |
| Parts with a [thin margin](thin-margins-leave-twins.md) do the same until it widens. Cold starts of 600 arrays in seven parts had up to 0.5% of their sounds doubled 40 s after the last report. | `site/test_thin_margins.py::test_a_margin_that_is_still_thin_doubles_no_sound` |
| On busy machines, a part may skip reports after a fault, which leaves its regions `degraded` for 30 s. That was [2% of the time](standby-skip-degrades-regions.md) in one run. Earlier runs had 10 to 22%, which is not fully explained. | None. It takes an overloaded machine, and the mark was true in the run that was traced. |
| In a noisy province's cold start, one district of 24 [showed a bent first map](../a-cold-start-on-full-machines.md#what-stands-in-the-way) for about 25 s, with 34 `calibrated` arrays over 50 m out. | None: it is known only on a whole province, seed 7331. |
| A bent first map can swing a neighbouring district by over a kilometre. So districts that hang on one young map, with no tie of their own, have ellipses that wide for up to four minutes. A bend that lasts longer is not allowed for. | `districts/test_stitcher.py::test_ellipses_hold_beyond_a_map_that_stays_bent` |
| If most detectors fire twice at one gap, on gunshots only and at the same level, up to 8% of sounds stand twice. After a power cut, a rifle shot may rarely stand twice, in one incident. | `locate/test_retriggers.py::test_no_shot_stands_twice_if_most_detectors_fire_twice_on_shots_alone` |
| On a quiet site, detectors that fire twice give a second event for [up to two shots in five](retriggers-on-a-new-map.md). Nearly all of those say `may_repeat`. | `locate/test_retriggers.py::test_a_slow_retrigger_doubles_none_of_a_site_s_first_shots` |
| If a node's machine reboots while its radio server's link is slow, and their clocks had differed by over 2 s, the delay [passes for a step of that server's clock](restart-behind-slow-link-drops-ages.md). Sounds are then dated late. | None. The two give the same input, so no age is stated. `connectors/test_server_clock.py::test_no_age_is_told_where_a_slow_link_and_a_wrong_clock_look_the_same` passes. |
| If a radio server's clock is set back during a longer silence, in which every array also reboots, and the next uplink is held up by over a second, that passes for a slower link. Sounds are then dated early. | `connectors/test_server_clock.py::test_a_step_beside_a_reboot_of_every_array_gives_no_lasting_age_though_the_next_uplink_is_held_up` |
| If release 0.6.0 [split a site](../../docs/storage.md#a-node-that-differs), and both sides then located sounds, some events from that time may be doubled or retracted, and their evidence files say that reports are missing. | None. That release stored those lines. |
| Over arrays that cannot measure elevation, thunder or an aircraft now and then gets a line whose ellipse misses it. | `locate/test_doubted_thunder.py::test_a_faint_clap_over_flat_arrays_gets_no_line_that_misses_it` |
| Two shots from one spot in a backlog are merged if each array lost one of its two reports, and no counter shows that. Until the detectors' dead time is learned, it can hide the second of two close guns. | `site/test_copies.py::test_two_shots_in_a_backlog_stay_two_although_no_counter_shows_the_lost_reports`<br>`site/test_copies.py::test_both_of_two_close_guns_are_located_although_the_detectors_are_deaf_for_long` |
| Firmware that prints a time's fraction without its leading zeros loses one report in ten, and about one sound in 150. A map from ties does not name those arrays. | `site/test_counting_and_printing.py::test_a_map_from_ties_names_the_arrays_that_drop_leading_zeros` |
| Firmware whose [seconds and fractions roll over apart](../torn-times.md) is mended only after a few dozen detections of each array, which takes days on a quiet site. About one report in 150 then stays a second out. | `calibrate/test_torn_times.py::test_a_quiet_site_s_first_shot_has_one_event_that_holds_it_though_its_times_are_torn` |
| An array that is moved with no reboot keeps its old place until sounds contradict that, which took up to 43 s in one busy test world. A [corner array](moved-rim-array-passes-for-a-step.md) that is carried outward takes up to about two minutes, with a reboot or without. | `calibrate/test_limits.py::test_no_moved_array_is_ever_called_calibrated_at_its_old_place` |
| On a busy site whose detectors are dead for a second after a report, a [district that shifts by 70 m](../a-shift-among-deaf-detectors.md) is usually taken out within 45 s. In three test worlds of 18, some array was still `calibrated` and 35 to 62 m out after two minutes, in two of them with wide ellipses. | `calibrate/test_checker_in_crowds.py::test_no_array_of_such_a_district_is_still_calibrated_at_its_old_place_after_two_minutes` |
| A crew's round is known by its reboots in turn. If all arrays are switched on together, or after hours off, a move before the site's first shot goes unseen, and later ellipses can miss. | `calibrate/test_rehung_side.py::test_ellipses_allow_for_all_arrays_having_been_rehung_30_m_east_and_switched_on_together` |
| If a crew moves a single row of arrays on by one spot each, or reboots none of them, shots can fit the old map. They are then put one spot out, with narrow ellipses. | `site/test_lost_sounds.py::test_an_ellipse_holds_its_shot_though_each_hearer_has_moved_on_by_one_spot` |
| A map from ties needs two shared sounds to learn that a link [has always been slower](steady-slower-link-is-not-learned.md), and learns no delay of 6 s or more. Until then shots may be published twice, or dated late beyond their bounds. Such lines say `may_repeat` and `steady_link_assumed`. | `calibrate/test_tied_clocks.py::test_sounds_show_a_link_that_has_always_been_seven_seconds_slower` |
| After a busy spell, a quiet site's ellipses are little more than the fixes' shared bias allows for. In one test world, where that was about 7 m, 6 of 46 lines missed. A large map that [starts from fixes](../starting-a-busy-site-from-fixes.md) had one array of 2,800 placed 161 m out for at least 25 s. | None. No sound shows a bias that all fixes share. The large map has no quick test. |
| If a row of a surveyed site's arrays is moved 300 m and given dated ties, the ellipses of its earlier shots grow from 14 m to about 490 m. In 3 live runs of 8, one shot of 28 was also solved again, and moved 210 m within its ellipse. | None. It was seen only live, and is not traced. |
| An error of far over 60 m in one of only [two ties](r30-few-ties.md) goes unseen. | `calibrate/test_georeference.py::test_ellipses_cover_a_wrong_tie_that_is_not_set_aside` |
| A clock's step of 5 ms is followed, but [not recorded](r34-r38-slight-and-fresh-changes.md). It is 1.7 m of path. | `calibrate/test_limits.py::test_a_clock_step_of_5_ms_is_recorded` |
| A few worlds [break a target that release 0.4.0 met](five-worlds-worse-than-0.4.0.md). | `calibrate/test_limits.py::test_a_world_that_release_0_4_0_got_right_is_still_right` |
| [Rounding](rounding-decides-near-limits.md) decides some verdicts on the map. The median array then moves 6 cm. | `calibrate/test_rounding.py::test_the_last_bit_of_the_times_moves_no_array_by_a_centimetre` |
| An area of a map that is 20 m or 60 ms out [may spoil 5 to 20% of its lines](wrong-map-noticed-late.md) for two minutes. A smooth bend is not measured in a frame of under 40 arrays. | `calibrate/test_checker_in_crowds.py::test_ellipses_hold_in_the_minute_after_half_of_a_busy_site_has_shifted_by_20_m` |
| A frame of under 25 arrays can be up to 3% too small or large, and its ellipses miss more often. | None. It was seen in runs of many hours. Ten small frames of plain physics were within 0.7%. |
| With a few sounds a day and no ties, an event's `time` can be a second out, and up to 2% of sounds may stay published twice. | None. It takes weeks of such a site, which `bench.slow_sites` plays as `daily`. |
| Where reports have no level or duration, about one line in ten of lightning that strikes the ground can miss by tens of metres. | `locate/test_sky.py::test_the_ellipse_of_a_stroke_on_the_ground_holds_its_channel_with_no_levels` |
| Thunder under about 150 m above the arrays, or from beyond them, can [alert as a gunshot](near-thunder-alerts-at-flat-arrays.md). Over arrays with no elevations, about one clap in ten from 100 to 500 m up does, and 7 of 54 in a storm of real clips. Release 0.8.0 did not have this. | `site/test_kinds.py::test_nor_does_a_clap_over_arrays_that_give_no_elevations` |
| If all arrays overstate their levels, loud sounds of other kinds alert as shots. On a still night 2, 5 and 38 of 81 did, with levels 0, 10 and 20 dB too high. | None. Those reports are the same as a louder sound's. |
| A [cliff's echo](cliff-echo-opens-an-incident.md) that is located has an incident of its own, which says that it may be an echo. Far thunder that every array calls a shot alerted 4 times in 15, for once in release 0.8.0. | None. Each was seen on one seed. |
| An engine that arrays call `gunshot`, and report together once a minute, [opens an incident each minute](long-engine-alerts-every-minute.md). | `site/test_kinds.py::test_nor_is_it_a_shot_a_minute_if_its_arrays_call_it_a_gunshot` |
| On a quiet forest that grows in districts, [just over 5% of ellipses miss](growing-forest-misses.md). | `districts/test_changing_plans.py::test_at_most_one_in_twenty_of_a_growing_forest_s_ellipses_misses` |
| A report that both a replaced history and the recovered site received keeps the site's time of receipt, so a withdrawal that begins between the two covers it. | `cluster/test_giving_back.py::test_a_report_that_both_histories_received_goes_by_the_earlier_receipt` |
| If a revoked admin's token issues a device token on cut-off replicas, and revokes it there again, that token's given-back reports count. | `cluster/test_given_tokens.py::test_a_revoked_admin_s_token_brings_only_withdrawn_reports_though_it_is_revoked_too` |
| After a pause, 96 arrays of a province were once taken off a true map as `doubled`. | None. It was seen once on six machines, and is not traced. |
| A test sound whose reports came late, and which is never located, reads as not used. | `web/test_map_page_crew_links.py::test_a_test_sound_whose_reports_came_late_is_not_called_unused` |
| The problem of a first map that is overdue does not name its exact cause, such as times in whole seconds. | None. |
| If several nodes share a radio server's messages, as four or more do on MQTT, a battery's level flips between the newest and older ones, and so does whether it is listed as low. | `web/test_batteries_on_two_nodes.py::test_a_battery_s_old_level_does_not_come_back_by_the_node_that_missed_the_new_one` |
| If a ranger changes a TAK marker's type, position or remarks and then puts them back, the next update brings the change back. | `connectors/test_tak_undone_edits.py::test_an_update_does_not_bring_back_an_edit_that_the_ranger_has_undone` |
| After a busy spell, a moved array's new tie waits for sounds if under three quarters of the arrays have ties, or if the frame is `unconfirmed`. The array keeps its old place until then. | `calibrate/estimator/test_slow_recoveries.py::test_a_new_tie_acts_soon_after_a_busy_spell_where_a_third_of_the_arrays_have_none` |
| If the first heartbeats of just one or two rebooted arrays are late, their clocks stay wrong by as much until the next fit, up to 15 minutes later. | `calibrate/estimator/test_slow_recoveries.py::test_clocks_that_began_late_are_right_at_a_shot_after_their_second_heartbeats` |
| In one test world with a link 14 s slower, 5 shots stay doubled where release 0.8.0 doubled 3. With debts that lie over 100,000 reports apart 15 do, some with no `may_repeat`. | None. It is not traced, and any change of calibration reorders that world. |
| For some seconds after a stop of over five minutes, `status` may say that the machines have too little idle time. | None. It was seen once, and the age that it gives is true. |
| An untied map that automatic fire has made [mixes its rounds](untied-map-mixes-rounds.md) in about one event in twelve. Those are near the gun. | `site/test_untied_bursts.py::test_each_located_event_is_of_one_round` |
| With no elevations, on a still night with a loud sound each minute, 4 of 64 real shots said that they may be thunder. A busy part with no thunder also once took a corner's reports for a peal, and marked 11 lines so. | None. The first takes the real clips (`bench.audio.alerts --flat`), and the second was seen on one recording. Neither is traced. |
| If a busy part changes hands within 40 s of an unnoticed step of some clocks, [copies of sounds can stand for good](takeover-forgets-waiting-copies.md). They were published with `may_repeat`. | `site/test_stragglers.py::test_a_takeover_of_a_busy_part_leaves_no_more_copies_standing` |
| The repair of a district that is stretched by 30% is fragile. With [slightly different fits](../a-lighter-locator.md#what-each-change-gained), a quarter or more of its arrays were in use while wrong after its first half minute. | None. The present fits pass that test, and commit 37e2a0fd, compiled afresh, does not. |

### Lost data

| What happens | Expected failure |
|---|---|
| A lone node [rebuilds](../../docs/storage.md#damage-and-full-disks) any damage to its SQLite file, but damage to a segment that is wider than its parity [loses what those blocks held](../../docs/storage.md#what-damage-costs). A crash together with damage to the end of its log loses the last 0.5 s of reports, or two minutes of a resting site's heartbeats. | None. No other copy exists, so only a backup or a second node can help. |
| A replica that is [resumed from a snapshot of its memory](r5-r6-an-old-copy-that-votes.md) votes with an old log. If the only newer disk is away then, acknowledged reports are lost. | `cluster/test_voter.py::test_a_resumed_snapshot_loses_nothing_though_the_only_newer_disk_is_away` |
| If a replica goes back to a disk snapshot from before `recover --without` began a new log, it can resume the replaced history with the replica that was given up. They then serve without the later reports [until the third replica returns](../one-command.md#an-old-disk-after-a-new-log), since they cannot tell that from a power cut. After the recovery that it names, the site has all that either history confirmed. | None. The two give the same input. `cluster/test_one_command.py::test_replicas_that_went_back_to_a_replaced_history_stop_for_the_later_one_and_nothing_is_lost` passes. |
| An uplink at MQTT's QoS 0 [is lost](../../docs/radios.md#when-an-uplink-can-be-lost) if its connection is dead, or stalls for three minutes. | `connectors/test_losses_are_shown.py::test_an_uplink_at_qos_0_outlasts_a_break_of_every_subscription` |
| Replicas that still run behind a broken link, after the site was recovered without them, serve until they reach one of its nodes. They then [give back](../../docs/operations.md#what-a-replaced-history-gives-back) what they confirmed. | None. Until then they cannot tell that from the others' failure. |
| While a node reaches no other, the uplinks that only it got, by webhook or at QoS 0, are on its disk alone. | `connectors/test_losses_are_shown.py::test_a_held_uplink_outlasts_the_only_disk_that_has_it` |
| A request that failed as its node died can [take effect when that node returns](returning-node-destroys-records.md), unless a later one has overtaken it. | None. The node cannot know that it did not confirm that request, and dropping a confirmed one would lose data. |
| An update can replace an edit that a ranger saved a moment earlier in [EarthRanger](../../docs/ranger-tools.md#earthranger), and an edit of soundfix's marker in [TAK](../../docs/ranger-tools.md#tak) that was not shared, or whose server keeps no history. | `connectors/test_rangers_work_stands.py::test_a_location_that_is_set_between_a_look_and_an_edit_stays` |
| Decay in a long stored history is unseen until that piece's turn to be read back, which can be a hundred backups later. | None. Reading it all each time would download all of history each day. |
| If `detect --keep-clips` runs twice with one `--boot` and one folder, a sound with the `seq` and kind of an earlier one gets no clip. Nothing is printed, and its name leads to the earlier sound's audio. | `detect/test_clips_of_two_runs.py::test_each_shot_has_its_clip_though_two_recordings_are_given_one_boot` |

### Sounds that are missed or mistaken

| What happens | Expected failure |
|---|---|
| In an outage's first seconds, a faint sound that is located just over 2 s late [may not be marked](r64-whole-site-outage-unmarked.md) `delayed`. Without heartbeats, an outage of the whole site makes its regions only `unconfirmed`. | `site/test_reachability.py::test_a_faint_sound_that_seems_prompt_in_an_outage_s_first_seconds_is_marked` |
| Faint sounds that three or four arrays hear [cannot be told from chance](../../docs/results.md#limits-of-detection). Recall has fallen to 83% in rain, to 84% with arrays that give no direction, and to 98% on islands of arrays. | `locate/test_shortfalls.py::test_nine_sounds_in_ten_are_found_in_rain_among_other_troubles`<br>`cli/test_survey.py::test_arrays_with_no_directions_locate_every_sound_that_four_of_them_heard` |
| [Two saws](../../docs/internals/locating.md#other-sources) under about 60 m apart are one incident, and a vehicle that is out of hearing for 30 s gets a new one. A saw inside a busy camp gets only a `delayed` line. | `locate/test_shortfalls.py::test_two_saws_60_m_apart_are_each_located`<br>`site/test_grouping.py::test_a_vehicle_that_was_out_of_hearing_for_a_minute_carries_on_its_incident`<br>`locate/test_mistaken_sounds.py::test_a_saw_that_runs_inside_a_busy_camp_is_located` |
| A busy site's first bullet can get a line 200 m from the muzzle, if only three arrays report it and they hear only its crack. | `locate/test_cracks.py::test_lines_made_of_the_only_three_cracks_of_a_sites_first_bullet_hold_the_muzzle` |
| On a new quiet site, a faint second gun that fires within a second of the first can pass for its echoes, and get no line. That is about one in 25. | `locate/test_tails.py::test_a_second_gun_is_located` |
| A shot that only arrays with a backlog heard may get no line if it cannot be located, and came within seconds of a `delayed` shot, or of more than two incidents. | None |
| Detectors that fire twice give about one shot in 30 a spare `delayed` event, and rifles one in 45. Most of those say `may_repeat`. | None |
| In a backlog, a step of some clocks that is as long as a volley's gaps can add a shot to that volley. | `site/test_copies.py::test_a_step_that_is_as_long_as_a_volley_s_gaps_adds_no_shot_to_it` |
| In a quiet forest, a queued sound from arrays that have all rebooted can get a wrong `time`. So can the first sound after all clocks step back. Their bounds hold the true time. | `calibrate/test_lone_sounds.py::test_the_first_sound_after_a_step_is_read_rightly_and_so_is_the_past`<br>`calibrate/test_lone_sounds.py::test_a_queued_sound_from_arrays_that_have_rebooted_keeps_its_time` |
| A quiet site whose clocks all run [0.5% fast](fast-sample-clock-loses-shots.md) locates almost nothing. A rate that is within 700 ppm works. | `calibrate/test_time_slots.py::test_a_shot_is_located_although_every_clock_runs_half_a_percent_fast` |
| On a quiet site, a bang that cannot be located, and that a quarter of the arrays of a 2.5 km square call neither a shot nor a saw, passes for a peal if those arrays have no places or give no levels. The real shots of the next ten minutes then say that they may be thunder. Their alerts do not wait. | `site/test_doubts.py::test_nor_is_a_bang_that_cannot_be_located` |
| On a quiet site whose arrays have few headings yet, a rifle's cracks pull about one fix in 40 out of its ellipse. | None |
| A thin dawn chorus on a new quiet site now and then gives a line of kind `other`, with no doubt and no alert. Those that a second look finds say that they may be noise. | `site/test_quiet_conditions.py::test_a_hard_first_day_keeps_every_limit` |
| On a busy site, a shot that cannot be located may get no `delayed` line while other shots are located within 2 km of its arrays, or anywhere if the map has not placed those. That is the rule where they are over 40. | `site/test_shots_among_many.py::test_it_gets_a_delayed_line` |
| On a new quiet site, saws within about 250 m of each other can share lines that lie between them. Most of those say `several`. | None |
| On a new quiet site, a shot that is [fired while a saw runs](running-saw-hides-a-shot.md) may get only a `delayed` line. With no map, about one in 50 gets no line, as when only four or five arrays hear it, or it is fired beside the saw itself. Detectors that often call a saw a shot give up to one saw in three a false `delayed` gunshot, if their directions are poor. | `site/test_shot_beside_saw.py::test_a_faint_shot_at_the_saw_itself_gets_a_line`<br>`site/test_shot_beside_saw.py::test_each_shot_gets_a_line_among_more_reports_of_saws_than_a_quiet_site_has` |
| On a tied map that has heard only a few shots, up to about 4% of [a saw's lines](saw-timers-pass-for-bangs.md) miss. | None |
| On a new quiet site, [automatic fire](automatic-fire-drowns-itself.md) gives positions for anything from one of its rounds to all, with ellipses of 60 to 290 m. The other rounds share one `delayed` event, but about one round in 40 is in no line of its own, and for one in 200 its burst has too few events and no `delayed` one. Up to one shot in 25 is doubled if fire by hand is as quick. A burst of 30 rounds takes the locator about 6 s. About one burst in 30 gets only a `delayed` line, and two such can degrade a right map. | `locate/test_rapid_fire.py::test_so_has_each_of_a_faster_burst` |
| On a quiet site whose detectors are deaf for a second after a report, about one shot in ten of a [quick volley](deaf-volley-is-merged.md) gets no position, and one in 25 no line. Before those arrays have shared another sound, two of its shots may also be merged. | `site/test_deaf_volleys.py::test_two_shots_stay_two`<br>`site/test_deaf_volleys.py::test_a_shot_that_only_the_far_arrays_were_awake_for_is_located` |
| On a quiet site, a second gun that is 8 dB fainter or more, and fires within 0.6 s of the first, can pass for detectors that fire twice. | None |
| On a new quiet site, a volley of rifle shots whose blasts half the detectors drop [can come out as one lasting source](volley-leftovers-become-a-run.md), hours late, and not as shots. | None |
| Where sounds crowd to many times the peak's density, recall can fall to 86%, and ghosts reach 1%. Such a region is marked `crowded` within about half a minute, and so is one in five of those that lose under 1%. A fault of the map takes about 35 s to show there. | `calibrate/test_limits.py::test_sounds_are_located_when_they_come_eighteen_times_as_thick` |
| Where two reports in five are false, [up to 1% of events are ghosts](r33-untied-scale.md), of three or four reports. About half are retracted within seconds, and four in five say that they may be noise. | None |
| A site that is switched on in rain or birdsong takes that for its usual clutter. It can publish false events made of songs, and is marked `deafened` only above about three reports a second an array. | None |
| Up to two faint sounds in 1,000 are lost under an aircraft, and one in 2,000 of a storm. Over arrays that cannot measure elevation, a faint saw takes half a minute or more, and one in 33 was lost. | None |
| On a site of over 130 reports a second, a shot that cannot be located gets no line if every node that had read it restarts within 15 s. | None |
| On a map from ties, two bursts of reports that fit no one source, soon after a power cut, can take their unmoved hearers out of use until later shots bring them back. | `calibrate/estimator/test_slow_recoveries.py::test_two_bursts_that_fit_no_source_cost_no_array_its_place` |
| At a busy site, a loud shot from 1 to 2 km beyond the arrays is not located. | `site/test_far_shots_at_a_busy_site.py::test_shots_from_over_a_kilometre_out_are_located` |
| After a step of the clocks, a shot with too few datable reports [is only announced](undatable-shots-are-only-announced.md), and never gets a position. | `site/test_any_order_hard_worlds.py::test_shots_that_a_step_back_made_pass_for_a_queue_weeks_ago_are_within_their_bounds` |
| An untied site that hears only automatic fire locates about a tenth of its shots. On eight worlds commit c705ea00 took that from 159 to 143 of 1,463, while those with no line fell from 9 to none. `bench.gate hard/burst-untied` refuses it against commit 3272ed1e. | None. It is not traced, and that world's counts change with the last digits of its fits. |

### Sounds that are late or vague

| What happens | Expected failure |
|---|---|
| On a new quiet site whose radio has [time slots](time-slots-lock-the-lags.md) of several seconds and states no ages, the first shots are late. About one in 20 gets no position, and one in 70 stands twice. | `calibrate/test_time_slots.py::test_the_first_shot_is_located_at_once_although_its_reports_wait_for_their_slots` |
| A saw that runs steadily is located after about 4 s, since arrays report it only every few seconds. On an uneven site 97 to 99% of bangs come within 2 s, where slow radios set the limit. | `locate/test_shortfalls.py::test_a_running_saw_is_located_within_two_seconds_of_its_start` |
| A site whose arrays have no headings yet locates few shots in heavy rain or birdsong. | None |
| Clocks that are [set every minute](often-set-clocks-overload-the-calibrator.md), each time with a new error, give ellipses of 25 to 100 m. Not all of their steps are dated. | None |
| A shot that cannot be located yet gets a `delayed` line, unless [heavy rain hides it](noise-hides-an-unplaced-shot.md), or its own arrays are busy on a busy site. In drizzle, one such shot in four gets no line if ties or a map place its arrays, and half if nothing does. A dawn chorus hides as many, and a thunderstorm one in five. | `site/test_lost_sounds.py::test_a_shot_gets_a_line_in_rain_though_its_reports_are_on_other_clocks_than_the_drops`<br>`site/test_lost_sounds.py::test_a_shot_gets_a_line_in_heavy_rain_with_no_places` |
| On a new quiet site whose reports have no `level_db`, a dog that barks beside the gun can widen a shot's ellipse. | None |
| While a withdrawn token goes on sending, a second token's copies of its reports are located late if they are over 1 s behind, and calibrate nothing if over 60 s. Revoke the first. | `cluster/test_copies.py::test_shots_are_located_live_while_a_withdrawn_token_keeps_bringing_them_first` |
| A replayed recording with no `received` gets no position until neighbours have shared about 20 sounds within six hours, even with ties, unless its clocks are true. | `cli/test_replay_without_receipts.py::test_a_few_sounds_are_located_although_the_starts_are_seconds_out` |
| With no ties, 13 test sounds a km² calibrate 78 to 97% of a quiet site's arrays. Two days later a third may have rebooted, and be waiting for a clock. | `site/test_horn_walk_share.py::test_thirteen_test_sounds_a_km2_calibrate_nine_arrays_in_ten` |
| Vague or close ties leave Fernmoor's median ellipse at 15 to 18 m. | `calibrate/test_limits.py::test_eight_honest_ties_add_under_15_m_to_the_usual_ellipse` |
| A ridge that no sound crosses, a thin strip, or a step of 0.2 s in one district can leave two maps. A cold start in birdsong can leave the rim unplaced for minutes. | `calibrate/test_checker.py::test_a_ridge_that_no_sound_crosses_is_no_crack`<br>`calibrate/test_limits.py::test_two_lobes_on_a_strip_are_mapped_to_five_metres`<br>`calibrate/test_founding.py::test_nine_arrays_in_ten_are_calibrated_in_birdsong_within_five_minutes_and_stay_so` |
| One rebooted array in twelve takes longer to return than the 20 s that is promised, and one in three among busy camps. A growing district on a full machine can take a minute or more. | `calibrate/test_slow_returns.py::test_every_array_of_a_rebooted_district_has_its_clock_within_20_s` |
| A [map of 1,200 arrays or more](../../docs/internals/calibration.md#large-maps) rests between turns, and notices a move in up to two minutes at peak, or about two and a half where a sound comes every ten seconds. Its heights are 10 to 17 m out, and a province's 20 to 45 m. | `calibrate/test_resting.py::test_a_move_on_ground_that_has_a_sound_every_ten_seconds_is_noticed_within_two_minutes` |
| Arrays that have no part yet, as in a province's first two minutes, get no `delayed` lines. | None |
| A quiet site that [turns busy](../one-frame.md) locates many sounds late for its first 10 to 30 s, and for up to 50 s on a slow radio. On 800 arrays, about 3% of the first 20 s's sounds get no line within a minute. Two to four arrays of 36 are out of use for 10 to 30 s when the map from sounds takes over, and an array with no tie can be out for two minutes. | None |
| A new site with fixes that starts in birdsong waits 20 to 40 s for its map, and up to ten minutes if it has over 1,000 arrays. One that is half at peak waits about 20 s. | None |
| A new site's very first shot has an ellipse of 80 to 120 m, since a radio's delay may grow across the site. After a crew's round, ellipses there are about 55 m until sounds, a tie or a test sound settle it. | None |
| On a young map from ties, 90 to 97% of shots are located within 2 s of their third report. Some rounds of a volley take up to 4 s, and a few 13 to 26 s. | None |
| Saws teach a map from ties nothing, so a site that has heard only saws has no headings. In a site that is cut into districts, a shot that arrays of two districts heard gets no joint solution. | None |
| A site of 1,200 arrays or more first tries to link them only after 200 s if there is a chorus, or if no sound links over 3% of them. While its [draft from fixes](../drafts.md) is in force, 0.2 to 0.3% of events are ghosts and about 0.5% twins, and locating takes twice the CPU time. | None |
| `z` can shift by tens of metres when a busy spell ends. If a third of the arrays are moved one way and tied again during a spell, the frame is renamed, and ellipses are 150 m for about 20 s. | None |
| With `calibration.true_clocks`, a machine whose own clock is slow [holds every position back](slow-machine-holds-back-true-clocks.md) by about as much. No problem names the machine's clock. | `site/test_slow_machine_clock.py::test_shots_are_located_promptly_whatever_the_machine_s_clock_says` |
| `soundfix detect` holds each bang's report for about 0.7 s to label it. With that wait, only about 74 to 83% of a busy site's sounds are located within 2 s, where 99% are promised. | `site/test_wait_with_the_detector.py::test_nearly_all_of_a_busy_site_s_sounds_are_located_within_two_seconds` |
| After a crew's round, or after arrays were swapped, first ellipses can be three to twenty times as large as in release 0.8.0. | None. Each was seen on one seed, and is not traced. |

### Waits

| What happens | Expected failure |
|---|---|
| If every replica of a stopped site gets a new address, and their logs end differently, only the newest names the way on. The others say that replicas with newer logs go first. | None |
| A core that loops without end stalls its ground for 1 s, or 2 s on a site of several parts. | None |
| A busy node can pass for a slow link, and etcd's members can then [restart together](../timeouts.md) just after an election. This was found in the code, and has not been seen in a run. | None |
| A part that loses both its holder and its standby stalls for up to 5 s. On machines that are over 60% full, a second loss within 30 s of the first stalls its parts 3 s longer. | None |
| A part's backfill runs only on its holder's machine, in spare time. In birdsong, a takeover leaves it about two more sounds in 100, of the 4 s round that moment. On a machine that other programs keep full, it may leave an outage's sounds unlocated for two or three minutes. | None |
| A crowd of sounds can leave its part late for 15 to 30 s before that part is split. | `site/test_balancing.py::test_a_sudden_crowd_in_one_corner_is_shared_out_within_ten_seconds` |
| While a token whose reports another token brought too is withdrawn, a node takes longer to start: up to 2 s if those are 17 million. | `cluster/test_copies.py::test_a_node_starts_without_reading_all_of_a_withdrawn_tokens_copies` |
| On an uneven site the locator holds the slowest 1% of first lines for about 0.25 s after their third report, and 0.47 s in busy camps. On a province the whole wait [misses its target](../../docs/sizing.md#the-province). | None |
| If every core that is locating fails at once while the log lives, another must first read the last 6 s. That is estimated at over 2 s near 10,000 reports a second. | None |
| Waits miss their targets on 2-core machines. On busy ones, a lost node can [stall the feed](../../docs/results.md#under-faults) for over the promised 1 s, and a restart can take 15 s where 10 s is promised. | None |
| If a replica dies in a power cut, or under ten minutes before one, the others wait for it or for [one command](../../docs/operations.md#failures-that-need-a-person). | None |
| A replica that has restarted, or was away for ten minutes, has no vote for a second or two after its return. If another of three dies for good before that, the site needs `recover --without`, and the feed's numbers jump. With one of five replicas paused, another takes 10 to 20 s to regain its vote. | `cluster/test_open_waits.py::test_one_of_three_replicas_keeps_its_vote_through_a_restart`<br>`cluster/test_members.py::test_a_replica_regains_its_vote_without_waiting_for_a_silent_one` |
| With one slow disk and another of three nodes down, etcd holds an election now and then. | `cluster/test_slow_links_and_disks.py::test_a_site_runs_steadily_with_one_slow_disk_and_another_node_down` |
| A single node stops, and asks for a restore, if locating or calibration needs a segment that is past rebuilding. | `cluster/test_spare.py::test_a_single_node_goes_on_though_a_lost_segment_has_reports_that_it_has_yet_to_judge` |
| Resuming feed clients share no work if their filters all differ or their tokens have sections, so a large crowd of them may stay behind. That is listed as a problem. | None. It was found by reading, and takes a thousand clients. |
| On full cores, new ties wait 8 to 18 s behind the estimator, and shots meanwhile go by the old ones. | None. It takes a full machine. |
| A replica that returns after a spare has taken its place never gets that place back. If the spare stands beside another replica, one location then holds the majority with no warning, and its loss stops the site. | `cluster/test_spares_after_outages.py::test_no_building_is_left_with_the_majority_after_another_building_s_outage` |
| A replica that can call the others but cannot be called, as behind a new firewall, is removed and joins again without end. No spare takes its place, so the next failure of a replica stops a site of three. | `cluster/test_spares_after_outages.py::test_a_spare_replaces_a_replica_that_can_call_the_others_but_cannot_be_called` |
| A sender that shuts down its own side of the connection after a request, as `ncat` does, gets no answer, and its reports may not be stored. | `web/test_half_closed_requests.py::test_a_sender_that_has_shut_down_its_own_side_is_answered` |
| A takeover is silent for 1.5 s if its standby was cold, and for up to 2.5 s if there was none. [The standbys' entry](../standbys-when-needed.md) has the cause. | None. It is a timing, which `bench.large_takeover` shows. |
| After a power cut at peak, a province's nodes are ready in 17 to 20 s, and half of its sounds are [still late](../twelve-machines.md#a-power-cut-a-start-from-fixes-and-a-quiet-reserve) 40 to 70 s after their start. Gateways that resend in order put live sounds behind the backlog. | None. It takes six machines. |
| A fork server that [hangs without stopping or ending](hung-fork-server-is-not-replaced.md) is not replaced, so its node can start no process until the server is killed or the node restarted. Release 0.8.0 had no such server. | `cluster/test_forking.py::test_a_server_that_hangs_is_replaced` |
| After a backlog that is over 15 minutes old, a large site's holder [seeks each half second of it in the whole feed](a-backlog-silenced-its-holder.md). In a model of 260,000 arrays that took steps of up to 3.6 s, and a minute in all for one sound. A correction now takes that path too, where it took one step of 5 s. | `store/test_own_lines.py::test_a_backlog_s_events_are_found_by_one_pass_over_the_site_s_feed` |
| A correction of an old event reads up to three stored epochs in one step, which took up to 1.3 s at 260,000 arrays. | `site/test_reading_the_past.py::test_a_correction_reads_at_most_one_past_epoch_in_a_step` |
| A large quiet site's first cut into districts waits 25 to 35 s more if its node begins to rest between the planner's two looks. | None. It was seen in `bench.quiet_reserve`. |

### Size and cost

| What happens | Expected failure |
|---|---|
| With 260,000 arrays on twenty machines, a peak that begins as a step is late for 12 s, and a takeover can stall its ground for 3 to 4 s. Parts also moved needlessly once the traffic had ended. [The runs](../twelve-machines.md#twenty-machines) have what is known. | None. It takes twenty machines. |
| With 130,000 arrays or more, a part that is taken over is silent for about 4 s. | None. It takes twelve machines. |
| A province's first cut took 305 s on machines of which half were very slow, and nothing was located by 420 s. | None. It takes six machines. |
| A slow HTTPS client that catches up on the feed costs its node 0.35 to 0.43 MB, where release 0.7.0 took 0.28. So 5,000 would take the node past 2 GB. The cause is not traced. | None |
| Mapped sites of 65,000 and 130,000 arrays are held, but [miss some targets](../../docs/sizing.md#the-province). A site of 260,000 is [not quite held](../../docs/sizing.md#past-the-province). | None |
| A gateway that sends its oldest reports first is late until its backlog has drained, which is slow on full machines. `soundfix.forwarder` sends fresh ones first. | None |
| At 260,000 arrays a node's own process takes 0.5 to 0.8 of a core. A summary of that whole site takes 7 to 14 s. | None |
| A node's front process relieves it only of HTTP. Uplinks by MQTT or webhook are still read on its event loop, and do not leave a node that lags. | None |
| Only one slow machine in six is relieved of its gateways and clients, and only while no other node is late. | None |
| Hundreds of feed clients that reconnect at once and never back off can keep each other from being served by a busy node, and slow its acknowledgements. The Python client backs off. | None |
| While half of the machines are down, districts that do not fit in the others' memory are not calibrated. A district that no node runs keeps the site from being cut anew for five minutes, or until it runs if it has just been given mapped arrays. | None |
| Under faults, a node's process [still grows](../soak.md#tracing-it) in its first hour, as its caches fill and its heap fragments. In its second hour it still grew by 20 MB an hour, on a site of 200 arrays. | None |
| Retention keeps nearly all of a busy district's versions. That is estimated at 14 to 75 GB a day for 260,000 arrays at peak. | None |
| A replay of a site of several parts takes about a sixth longer than it would with one writer. | None |
| A quiet day of 60 arrays takes 20 s to replay if the site has no ties. | None |
| A quiet day of 300 arrays takes 24 s to replay, and one of 60 arrays 33 s if each sends 500 false reports. | None |
| The archive writes 2.8 times what it keeps. Until an upgraded one is converted, a search that finds little is ten times as slow. | None |
| On starved nodes of a quiet reserve, all 51 districts once moved to one node, which then took 16 GB. They had not moved back after five minutes. | None. It was seen once, at 260,000 arrays, and is not traced. |
| A quiet reserve on three nodes takes [15 to 17 GB on each](../../docs/sizing.md#an-idle-site) while it settles, and 8 of 46 first gunshots were later than 2 s or had no line. None of its 54 single strokes of a saw was located, as in release 0.8.0. | None. It takes 50 GB. |
| Some processes pass 2 GB on the largest sites. The first node reached 4.5 GB while 19 others copied its archive, the calibrator that first cuts a stored map of 260,000 arrays 2.6 GB, and backfills 2.2 GB after an overload. Later runs of that site still had a process of 2.3 GB. | None. It takes twenty machines. |
| A node that is overloaded can log uvloop's "Fatal error on SSL protocol" many times. | None. It is not traced, and no harm was seen. |
| `bench.park local` can fail on a small site after it has scored the run, so that it prints no cost. | None. Probably it stops a player before that has sent its last late reports. |

### Exposure

| What happens | Expected failure |
|---|---|
| Node certificates never expire. A location's `heard_by` shows viewers where arrays are dense. | `cluster/test_site_files.py::test_a_stolen_key_of_a_node_lapses_within_ten_years`<br>`web/test_what_viewers_see.py::test_a_viewer_cannot_tell_where_arrays_are_dense` |
| A node that is cut off answers `/v1/nodes` and `/metrics` to a token that has been revoked meanwhile. Refusing every token would blind monitoring in an outage. | `cluster/test_guarded_writes.py::test_a_node_that_cannot_learn_of_a_revocation_does_not_answer_its_token` |
| A section's token sees the kind, region and marks of sounds on an untied map, though not their positions. | None. No section is known for such a sound. |
| Restoring a backup file with no surviving disk brings back an evidence key that was replaced since. | None. Nothing that survives knows of the replacement. |

## Records of bugs

Most of these are fixed. Each has the cause, and how it was found.

- [Working off a backlog silenced a large site's holders for seconds](a-backlog-silenced-its-holder.md)
- [On five replicas, a disk from a moment with three voters could be elected by one other](a-disk-that-counts-three-voters.md)
- [A restore that never went into service rolled the site back later](abandoned-restore-rolls-site-back.md)
- [After a kind was added to a table, new ties sent that kind's history](added-kind-sends-history.md)
- [Ages were lost on reports that were stored after a live one](ages-behind-a-live-report.md)
- [A second shot's alert had the opening's revision](alert-revision-repeats.md)
- [A report that a token altered and brought first displaced the true one](altered-report-displaces-true-one.md)
- [Each replica of an idle site wrote 24 to 33 GB a day](an-idle-site-wore-its-disks.md)
- [A stopped replica's log was taken for damaged just after a restart](announcement-spoils-stopped-log.md)
- [Bursts of automatic fire got no position on a new site](automatic-fire-drowns-itself.md)
- [The backfill met a damaged block and told no one](backfill-keeps-damage-to-itself.md)
- [Each job of the backfill left a connection to the archive open](backfill-leaves-connections-open.md)
- [The backfill published a line in a frame that had been merged away](backfill-publishes-dead-frame.md)
- [A backfill's process reached 2 GB](backfill-reaches-two-gigabytes.md)
- [The backfill read a whole year again after every epoch](backfill-rereads-the-year.md)
- [Shots that rebooted arrays delivered late kept the time of their delivery](backlog-after-reboot-gets-wrong-times.md)
- [A backlog of several arrays was sent again for ever, also as uplinks](backlog-never-drains.md)
- [The backlog of a boot inside an outage was never located](backlog-of-past-boot-lost.md)
- [A backlog from clocks that start at 1970 was never located](backlog-of-unset-clocks-lost.md)
- [A shot in a backlog was merged into a later sound](backlog-passes-for-a-late-copy.md)
- [Resending a backlog after 429 kept its arrays over their limit](backlog-resends-never-end.md)
- [While the log was slow, a backlog got live batches refused](backlog-shuts-out-live.md)
- [After a reboot, a backlog waited for some other sound](backlog-waits-after-reboot.md)
- [A backup took a history that had been replaced](backup-copies-replaced-history.md)
- [A backup of a ready node lacked acknowledged reports](backup-misses-acknowledged.md)
- [On the way from three nodes to one, a backup of a replica that was behind passed for whole](backup-of-a-lone-replica-passes.md)
- [A backup of the folder above a replica's data passed for whole](backup-of-data-folder-is-stale.md)
- [A backup of a stopped replica was stale](backup-of-stopped-replica-is-stale.md)
- [A backup left out uplinks that had been confirmed](backup-omits-confirmed-uplinks.md)
- [`backup` gave a false reason for refusing an older node](backup-refuses-old-node.md)
- [A backup made a starting node exit](backup-stops-starting-node.md)
- [A backup took replicas that spares had replaced for a majority](backup-trusts-replaced-replicas.md)
- [Scheduled backups uploaded the site's secrets unencrypted](backups-carry-secrets-in-the-clear.md)
- [Backups that were known to be damaged displaced the sound ones](bad-backup-prunes-the-good.md)
- [An uplink that sent batches passed for a step](batched-uplink-passes-for-step.md)
- [A `bbox` search dropped a sound whose frame had strayed and come back](bbox-drops-sound-of-strayed-frame.md)
- [A bend of the map was taken for an array's turn](bend-taken-for-a-turn.md)
- [A bent first map swung its neighbour by a kilometre (rarer now, but open)](bent-map-swings-its-neighbour.md)
- [The waiting replicas named the best replica's archive, though a worker had a later one](best-archive-ignores-workers.md)
- [A second look made a lasting source of several birds](birds-make-a-vague-run.md)
- [Arrays that count each wake as a boot never calibrated](boot-rises-at-every-wake.md)
- [A KMZ's linked layers were dropped, and valid XML was refused](boundaries-that-google-earth-opens.md)
- [A step that broke the heartbeats' period passed for a slow link](broken-beat-passes-for-kept.md)
- [A node that returned to a broker's backlog never stored an uplink again](broker-backlog-never-read.md)
- [One array got 20,000 reports through a stated burst of 10,000](burst-is-larger-than-stated.md)
- [A busy tied site passed for a storm](busy-site-passes-for-a-storm.md)
- [After a busy spell, a shot that could not be located got no line at all](busy-spell-hides-bursts.md)
- [A quick tap missed a button of the operator's panel](button-moves-as-panel-fills.md)
- [Cached code named a class that had been renamed](cache-names-a-renamed-class.md)
- [A takeover or a withdrawal stopped calibration for up to a minute](calibrator-takeover-stalls-repairs.md)
- [Cancelling a withdrawal of old reports brought back only some shots](cancel-loses-old-sounds.md)
- [Cancelling a withdrawal did not bring back the places that it took](cancelled-withdrawal-loses-map.md)
- [A cancelled withdrawal made the next one retract good shots](cancelled-withdrawal-still-bites.md)
- [With `max_mbit_s`, one passing fault failed a backup](capped-upload-is-never-retried.md)
- [Arrays that were carried off and rebooted put shots at their old site](carried-off-and-rebooted.md)
- [A feed that was catching up was never told of a new mark](catching-up-feed-misses-marks.md)
- [A chain of backups in which a name recurred could not be restored](chain-of-backups-cannot-be-restored.md)
- [On a new site, saws, thunder, rain and birds were published as bangs](chance-bangs-on-vague-clocks.md)
- [On busy ground, chance pairs of reports were learned as retriggers](chance-chains-taken-for-retriggers.md)
- [After a power cut, a district took its backlog for a step of clocks](chance-step-among-backlogs.md)
- [One report each of three shots makes a line (partly open)](chance-triples.md)
- [During an upgrade a change could be left without its author or receipt](change-half-made-in-upgrade.md)
- [Moves got no second look once the numbers of changes had begun again](change-numbers-begin-again.md)
- [A thin chorus taught a new map false headings](chorus-teaches-headings.md)
- [A reader of a growing chunk got some lines twice](chunk-gives-lines-twice.md)
- [A node claimed a seat from a stale reading](claims-from-a-stale-reading.md)
- [On a clear day, alerts and evidence spoke of a storm](clear-day-alerts-say-thunder.md)
- [Clearing the ties and undoing that forgot what sounds had taught](cleared-ties-forget-what-sounds-taught.md)
- [Cleared ties left wrong positions in the tools](cleared-ties-stay-in-tools.md)
- [The Python client could miss lines just after its feed had opened](client-gap-before-its-first-cursor.md)
- [A cliff's echo opened an incident of its own, with no caution (mostly fixed)](cliff-echo-opens-an-incident.md)
- [A map from sounds misdated held reports that stated their ages](clipped-ages-on-a-map-from-sounds.md)
- [After a step of 20 s nothing was located promptly for ten minutes](clock-step-stops-live-locating.md)
- [Other data after a closed WAV was heard as a sound](closed-wav-trailer-is-heard.md)
- [A first backlog from clocks that start at 1970 made no map](cold-backlog-of-unset-clocks-never-calibrates.md)
- [After a silent night the air was taken to be as well known as the evening before](cold-night-ellipses-miss.md)
- [A congested uplink misdated nearly every shot](congested-link-misdates-shots.md)
- [Under `deploy/compose.yml`, a node that crashed stayed down](container-outlives-its-node.md)
- [A core died of SIGSEGV, and so did its standby](core-segfault.md)
- [A server clock that was put forward left shots dated early for days](corrected-server-clock-not-followed.md)
- [A file with wrong signs replaced too many ties, or its correction too few](corrected-signs-replace-the-wrong-ties.md)
- [A map stayed where wrong ties had put it](corrected-ties-do-not-move-the-map.md)
- [A shot whose time was corrected kept the wrong one in rangers' tools](corrected-time-not-sent.md)
- [A correction made again the events that rangers had deleted, and replaced their titles](correction-undoes-rangers-work.md)
- [While a tool's queue was full, corrected ties reached none of its incidents](corrections-wait-behind-backlog.md)
- [Corrections and retractions waited for a lull](corrections-wait-for-a-lull.md)
- [The rule for a crashing worker missed its first crash](counters-began-at-one.md)
- [The evidence page, `verify` and GPX left out a position's warning](court-file-omits-unconfirmed.md)
- [On vague clocks a rifle's cracks pulled its fix aside, or made a second event](cracks-on-vague-clocks.md)
- [A crag's echoes were published as a running saw](crag-published-as-a-saw.md)
- [A crew's route passed for a slip by two rows, and its swap was not mended](crews-route-passes-for-two-row-slip.md)
- [In a dense crowd, the checker withdrew a right map again and again](crowd-withdraws-a-right-map.md)
- [A crowded region was told of as one that hears nothing](crowded-passes-for-quiet.md)
- [The new column of a CSV export was not at the end](csv-column-is-not-at-the-end.md)
- [A cut export passed for whole by HTTP/1.0](cut-download-passes-for-whole.md)
- [A cut-off node acknowledged uplinks from one disk when its spare connection was refused](cut-off-node-acknowledges-alone.md)
- [Two nodes that were cut off together acknowledged uplinks that no replica had](cut-off-pair-acknowledges.md)
- [The daily check stopped nodes for good](daily-check-stops-nodes.md)
- [One flipped bit in the archive's first page kept a replica out for good](damage-not-recognised.md)
- [With a damaged block on most replicas, the log was never trimmed](damaged-archives-stop-trimming.md)
- [One damaged old block ended a single node's backups](damaged-block-ends-backups.md)
- [A flipped bit in `uplinks.sqlite` stopped the node](damaged-hold-stops-node.md)
- [Damage to an index hid an event from searches until the daily check](damaged-index-hides-event.md)
- [Many dated ties that were worse than they claimed stalled the calibrator](dated-rough-ties-stall-calibrator.md)
- [A survey in a datum with no year was stored as WGS 84](datum-with-no-year-is-read-as-wgs84.md)
- [The check for datums with no year refused good files, passed wrong ones, and could hang](datums-with-no-year-were-misjudged.md)
- [A withdrawal retracted a real shot if the backfill's process had ever died](dead-backfill-loses-corrected-shot.md)
- [With a dead microphone, wrong directions had a high reliability](dead-microphone-gives-sure-wrong-bearings.md)
- [One tool's name that could not be looked up stopped the alerts to all](dead-name-server-stops-other-tools.md)
- [After a pause a node was deaf to its broker, and said that it was subscribed](deaf-to-broker-after-pause.md)
- [A second look merged the shots of a volley, on a quiet site with slow detectors](deaf-volley-is-merged.md)
- [A debt that was dated after the core's present made the backfill raise](debt-dated-ahead-crashes-core.md)
- [A degraded region turned healthy at a takeover](degraded-region-healthy-at-takeover.md)
- [A `delayed` line stood for ever while any array was late](delayed-line-never-settled.md)
- [A restart forgot the `delayed` lines](delayed-never-resolved.md)
- [A node whose archive was deleted showed no fault, and hid its other problems](deleted-archive-shows-no-fault.md)
- [`--dir` lost to the variables](dir-option-loses-to-variables.md)
- [A False that the ranger had discarded landed later, and hid a confirmed shot](discarded-false-lands-later.md)
- [A discarded False still landed, if the Confirmed came just before the tap](discarded-false-passes-unseen-confirm.md)
- [Distant bangs or thunder made a quiet site throw its map away](distant-shots-unplace-the-site.md)
- [After a power cut one node took most districts, and kept them](districts-pile-on-one-node.md)
- [A district stopped on a busy machine, and mended no reboot during a solve](districts-starve-or-stall.md)
- [A dog that barked at a shot got it retracted, and kept a new site from learning](dog-retracts-a-shot.md)
- [A double tap marked a real gunshot false](double-tap-marks-false.md)
- [An array that may have moved kept its old ellipse](doubted-array-keeps-its-ellipse.md)
- [A spare with a trial restore took the site down](drill-on-spare-rolls-site-back.md)
- [After a drill, the real restore on the spare had no alerts or broker](drilled-spare-loses-broker-and-alerts.md)
- [A plan's walk crossed between two blocks on every lane](drops-zigzag-between-blocks.md)
- [After a power cut that cost one machine, a slow clock beat the right one](early-clock-wins-after-power-cut.md)
- [A proxy's 404 passed for a finished retraction](earthranger-404-drops-retraction.md)
- [EarthRanger kept a time that had been corrected](earthranger-keeps-wrong-time.md)
- [An update changed an EarthRanger event's state](earthranger-update-changes-state.md)
- [Echoes drew one shot of a volley 100 m from the others](echoes-draw-a-shot-away.md)
- [Among walls, real onsets were taken for retriggers](echoes-taken-for-retriggers.md)
- [Edits of the ties took away more than was meant, or refused the right tie (fixed)](edits-of-ties-took-too-much.md)
- [Ellipses missed where sounds crowd, and the average hid it](ellipses-miss-in-crowds.md)
- [A single node started as a new site beside its spare, and overwrote it](empty-site-overwrites-the-spare.md)
- [A motorbike that detectors call a saw brings a false alert (open)](engine-passes-for-a-saw.md)
- [In an upgrade from 0.4.0, one epoch had two contents](epoch-differs-by-release.md)
- [The key that signs evidence could not be replaced](evidence-key-cannot-be-replaced.md)
- [An expiry silenced the warning that the first device token can report for any array](expiry-hides-unlimited-token.md)
- [An export had more incidents than the page](export-differs-from-page.md)
- [The export of a running saw had no verdict or note](export-drops-verdict.md)
- [`export` gave up on a search that took over 5 s](export-gives-up-on-long-search.md)
- [`export` could replace a good file with part of one](export-replaces-good-file.md)
- [A slow answer left an EarthRanger event active](failed-update-leaves-event-active.md)
- [A stall of the log could leave the leader stuck for good](failure-swallows-a-cancellation.md)
- [A faint saw over flat arrays was never located](faint-saw-learned-as-clutter.md)
- [A faint shot was merged into a louder one nearby](faint-shot-merged-into-loud-one.md)
- [Faint sounds took healthy arrays out of use](faint-sounds-unplace-sound-arrays.md)
- [A False covered a shot that had reached the page but was not drawn yet](false-covers-undrawn-shot.md)
- [A false mark hid a shot that the ranger had never seen](false-mark-hides-unseen-shot.md)
- [False names kept newly tied arrays out of use](false-names-keep-tied-arrays-out.md)
- [A False on a withdrawn incident hid the shot that revived it](false-on-withdrawn-hides-new-shot.md)
- [A restarted calibrator listed reboots that never happened](false-reboots-after-restart.md)
- [A new array was recorded as turned, though nobody had touched it](false-turn-of-a-new-array.md)
- [A lag that grew across the site shifted its shots (fixed but for the first)](far-radios-shift-first-shots.md)
- [Far shots got ellipses with no width, and up to 340,000 km long](far-shots-get-ellipses-with-no-width.md)
- [Shots from next door passed for slow links](far-shots-pass-for-slow-links.md)
- [One tie at 0,0 crashed a surveyed site's calibrator for good](far-tie-crashes-survey.md)
- [A withdrawal until the year 9999 crashed `withdraw` for good](far-until-breaks-withdraw.md)
- [A backup from a machine with a fast clock could not be restored](fast-clock-backup-never-restores.md)
- [Clocks that all run 0.5% fast locate almost nothing on a quiet site](fast-sample-clock-loses-shots.md)
- [A faulty hint, or firmware's way of printing, lost the whole report unseen](faulty-hint-loses-report.md)
- [Corrected ties that moved four arrays or fewer were not sent to rangers' tools](few-corrected-ties-not-sent.md)
- [Four arrays that moved together widened every ellipse of a site](few-moved-arrays-blur-the-site.md)
- [Two or three new ties that shared a blunder outvoted eight right ones](few-new-ties-outvote-many.md)
- [A filtered feed missed the retraction of a line that it was sent](filter-hides-retraction.md)
- [Filtered clients that resumed from the archive took a node to 4 GB](filtered-clients-copy-the-archive.md)
- [A filtered feed could hold up its node for 3 s](filtered-feed-waits-for-a-segment.md)
- [One heartbeat from an unset clock hid an outage](first-heartbeat-at-1970-hides-outage.md)
- [A district's first map was shown while it was still bent](first-map-shown-while-bent.md)
- [A site that could make no map said that it takes a few minutes](first-map-takes-a-few-minutes-for-ever.md)
- [After weeks of silence a shot was published twice, or not at all](first-shot-after-silent-weeks-doubled.md)
- [A new site's first shower made a ghost](first-shower-makes-a-ghost.md)
- [A misplaced first volley taught false lags](first-volley-teaches-false-lags.md)
- [Five of 240 worlds break a target that release 0.4.0 met (open)](five-worlds-worse-than-0.4.0.md)
- [A fix taken before a moved array's first report untied its site](fix-before-first-report-goes-to-old-place.md)
- [Flat arrays' first shots passed for thunder](flat-arrays-first-shots-pass-for-sky.md)
- [The message about a flood never ended](flood-notices-never-end.md)
- [Voters that the settings no longer listed went unnoticed](forgotten-voter-hides-lost-redundancy.md)
- [Restoring a later backup over a served restore of an earlier one dropped its ties and limits](forked-histories-drop-ties-and-limits.md)
- [Former replicas' logs made a stopped site's backup pass for whole](former-replicas-vouch-for-backup.md)
- [After a restart, a new frame got the name of a former one](frame-name-reused-after-restart.md)
- [Clocks that were sought in a newly linked frame were not numbers](fresh-frame-gives-nan-clocks.md)
- [A failed sync stopped a single node, which asked for a restore](full-disk-at-sync-taken-for-damage.md)
- [A stopped node on a full or read-only disk could not be backed up](full-disk-blocks-backup.md)
- [A full disk gave a traceback and left part of a file](full-disk-in-backup-or-restore.md)
- [After its disk had been full, a replica looked well but had no vote](full-disk-silent-loss-of-vote.md)
- [Under MQTT 3.1.1, uplinks that a full queue dropped went unreported](full-queue-unreported-under-3-1-1.md)
- [A restore took a replica with a full disk for one with no history](full-replica-not-heeded.md)
- [Ellipses of a quiet site missed throughout a gale](gale-over-a-quiet-site.md)
- [Drizzle and several saws make ghosts on a new quiet site](ghosts-in-drizzle-and-among-saws.md)
- [One world of islands has too many ghosts (open)](ghosts-on-islands.md)
- [A history that was given back lost the reports which a second token had also brought](give-back-drops-second-token.md)
- [Reports that were given back fell under a withdrawal that began after they were received](give-back-loses-first-receipt.md)
- [A returning replica revoked a token, and then gave that token's reports back as withdrawn](give-back-revokes-first.md)
- [A replaced history's retention limit went unnoticed if the site had changed its own more often](given-back-limit-passes-for-old.md)
- [A given-back quota lifted a token's limit to some arrays](given-back-quota-lifts-a-limit.md)
- [Reports that were given back brought retired arrays back into service](given-back-reports-void-a-retirement.md)
- [After a history was given back, rangers' tools had each of its shots twice](given-back-shots-stand-twice.md)
- [Giving a long history back grew slower with every record](giving-back-slows-as-it-goes.md)
- [GPX was refused once a tied site's arrays were retired](gpx-refused-after-retirement.md)
- [Gateways that fell ever further behind cost their arrays their clocks](growing-backlog-passes-for-steps.md)
- [Over 5% of ellipses miss on a quiet forest that grows in districts](growing-forest-misses.md)
- [After a restart, a tool for gunshots alone was sent a retraction of a live saw](gunshot-table-retracts-live-saw.md)
- [A survey with half its names slipped a row put sounds hundreds of metres out](half-slipped-survey-guesses.md)
- [A restore on a replica that had missed the last ties dropped that set](heeding-drops-tie-set.md)
- [An uplink that was answered 202 rested on one disk](held-uplink-on-one-disk.md)
- [An uplink that had been answered 202 was dropped if it proved to be past its quota](held-uplink-past-its-quota.md)
- [A node threw away the uplinks that it held when it caught up](held-uplinks-dropped-on-catch-up.md)
- [Uplinks that waited through a node's restart lost their ages](held-uplinks-lose-their-ages.md)
- [Hemisphere letters in columns of their own were dropped](hemisphere-column-is-ignored.md)
- [On a hillside, most ellipses of a map from ties missed](hillside-ellipses-miss.md)
- [Shots from a hillside were taken for an aircraft](hillside-shots-taken-for-aircraft.md)
- [After most replicas were lost, the hint named a command that refused](hint-names-a-refused-command.md)
- [One hissing microphone of two made every shot `other`](hissing-microphone-turns-shots-into-other.md)
- [Two nodes that held one uplink of a revoked token made two withdrawals](holders-race-over-a-withdrawal.md)
- [With no fixes, 13 test sounds a km² calibrate under 90% of the arrays (explained, and open)](horn-walk-falls-short.md)
- [Over HTTPS, a slow client's download was cut short](https-cuts-slow-answers.md)
- [A leader whose core alone hung held the feed for 2.4 s](hung-core-stalls-feed.md)
- [A fork server that hangs is not replaced (open)](hung-fork-server-is-not-replaced.md)
- [The page kept a sound that had left its incident](incident-cursor-falls.md)
- [An incident stayed a chainsaw when its only chainsaw was retracted](incident-keeps-kind-of-retracted-sound.md)
- [An incident vanished with its marks when its event changed kind](incident-vanishes-on-change-of-kind.md)
- [Paging dropped the one incident that was active](incidents-newest-skips.md)
- [An incomplete backup silenced the warning about backups](incomplete-backup-resets-warning.md)
- [A later `init` dropped the alerts that a restore had added](init-drops-restored-settings.md)
- [`init` left out the files that the settings name](init-leaves-out-https-files.md)
- [An interrupted restore left neither history](interrupted-restore-empties-site.md)
- [200,000 names with no place took the core to 2.6 GB](junk-names-fill-the-core.md)
- [A node grew as feed clients reconnected](kept-lines-pin-their-pages.md)
- [A trial that was kept as the real site changed the evidence key in silence](kept-trial-changes-the-evidence-key.md)
- [Keeping a trial as the real site shut out the real site's admins and rangers](kept-trial-drops-real-tokens.md)
- [Keeping a trial as the real site undid the real site's withdrawals](kept-trial-undoes-real-withdrawals.md)
- [A flipped bit in `epochs.key_frame` gave a wrong calibration](key-frame-bit-unseen.md)
- [Two kills of the backfill cost a sound](killed-backfill-drops-a-sound.md)
- [A recovery that was killed said, when run again, that there is no archive](killed-recover-finds-no-archive.md)
- [A KMZ's link to an outside file of the same name was dropped](kmz-link-with-the-same-name.md)
- [Made-up names kept a small site from ever making a map](lapsed-names-block-the-first-map.md)
- [Two admins revoked each other](last-admin-revoked.md)
- [The last nodes that were left took more districts than their memory held](last-nodes-take-every-district.md)
- [The end of an HTTP/1.0 export could be cut off unseen](last-piece-of-download-cut.md)
- [A test judged lateness by a revised time](late-by-a-revised-time.md)
- [Late copies of a log's first records made a sound member seem damaged](late-copies-hide-a-sound-member.md)
- [Ties with heights, added to ties without, tore the map](late-heights-tear-the-map.md)
- [A move that was found over a day late was never a problem](late-move-is-no-problem.md)
- [A restore undid what only an absent node knew of](late-node-knows-a-revocation.md)
- [A node that came after a restore cancelled a withdrawal that was made since](late-node-undoes-newer-withdrawal.md)
- [A late old node copied an archive, served, and lost the reports' tokens](late-old-node-copies-archive-and-forgets-tokens.md)
- [A node that was off during an upgrade lost reports' tokens](late-old-node-forgets-tokens.md)
- [An SMS alert that landed after its retraction stood for good](late-sms-outlives-its-retraction.md)
- [A survey was ignored if sounds had already made a small map](late-survey-ignored.md)
- [A later change of a token hid the limit that barred its given-back reports](later-change-hides-a-limit.md)
- [A later clock moved good events to after their reports' receipt](later-clock-postdates-reports.md)
- [A move that was still to come kept the map from sounds out](later-move-keeps-survey-in-force.md)
- [The leader's wrong clock stopped all alerts](leaders-wrong-clock-stops-alerts.md)
- [A first shot among swapped arrays got a narrow ellipse once the map had learned from it](lesson-hides-its-own-misfit.md)
- [Light noise hid true shots on a new site](light-noise-hides-shots.md)
- [Arrays along a road put shots on the wrong side](line-of-arrays-guesses-the-side.md)
- [Lines of four or five reports that mix two shots (partly open)](lines-of-two-shots.md)
- [A stall of the link to the broker lost uplinks that TCP would have brought](link-stall-loses-uplinks.md)
- [After a long outage, live alerts waited until fewer than 4,000 older ones were left](live-alerts-wait-behind-backlog.md)
- [Live reports of a clock that was set back waited behind backlogs](live-reports-wait-for-backlog.md)
- [One old frame made a radio server's live uplinks wait](live-uplinks-wait-for-backlog.md)
- [A shot with no position vanished into the located incident that it joined](located-incident-hides-a-shot-with-no-position.md)
- [One uplink after a pause made a cut-off node acknowledge all that it had withheld](lone-uplink-passes-for-a-full-window.md)
- [Detectors that are deaf for long hide the second of two close shots](long-dead-time-hides-a-shot.md)
- [After half an hour, one engine became a new incident every minute](long-engine-alerts-every-minute.md)
- [Machines that a recovery had replaced came back as a second site, or took a vote back](lost-centre-resumes-as-second-site.md)
- [A reserve that was lost to damage did not count when it was sent again](lost-reserve-cannot-be-resent.md)
- [On a site that was once restored, one lost segment kept every starting node from serving](lost-segment-stops-a-restored-site.md)
- [A small single node would not start with one old segment lost](lost-segment-stops-a-single-node.md)
- [With its settings lost, a site of three nodes started as one](lost-settings-shrink-site.md)
- [A very loud shot was published twice](loud-shot-published-twice.md)
- [Debts were dropped when boot counters went lower](lower-boot-drops-debts.md)
- [After a boot number went lower, the first shots were never located](lower-boot-first-shots-lost.md)
- [Made-up receipts set the clocks of a map from ties](made-up-receipts-set-tied-clocks.md)
- [With over 1,000 feed clients, a restarted core or calibrator crashed for ever](many-clients-crash-new-workers.md)
- [Withdrawing many arrays stopped live locating, and late lines went unmarked](many-withdrawals-stop-locating.md)
- [A map from ties that located nothing could never mend](map-from-ties-never-mends.md)
- [A mark stayed on a retracted incident whose sound lived on](mark-left-on-retracted-incident.md)
- [Marks followed only an incident's first sound](marks-follow-only-founder.md)
- [After three crashes of the core, a quiet forest was marked `degraded`](masked-reports-pass-for-heartbeats.md)
- [Sounds that a young map doubled on a border stayed doubled once it was mended](mended-map-leaves-twins.md)
- [A takeover just after two frames joined lost the sounds between them](merge-debts-lost-at-takeover.md)
- [Merging copies made a sparse backlog several times slower](merging-copies-slows-backlog.md)
- [A node that missed a restore and a later recovery undid the restore when it returned](missed-restore-is-undone.md)
- [A search for missed shots took the reports of misdated events](missed-shot-takes-misdated-reports.md)
- [With its archive missing, a single node blamed its log and never tried its spare](missing-archive-blames-the-log.md)
- [Archives diverge in a rolling upgrade from the unreleased commit 40e3c2e](mixed-40e3c2e-ledgers-diverge.md)
- [A well located shot was retracted when a third of its labels were wrong](mixed-labels-retract-a-located-shot.md)
- [A test read a stand-in while its thread wrote to it](mock-read-while-written.md)
- [The brokers of tests, and the sites of two test files, could lose their ports](more-tests-that-could-lose-a-port.md)
- [One array that had been carried to another map's ground joined the two maps](moved-array-merges-two-maps.md)
- [A moved array could be looked up only by its old tie, and silent ones were not listed](moved-array-shown-at-its-tie.md)
- [A replica that moved back to an earlier address was refused](moved-back-replica-refused.md)
- [A moved district seemed never to be dropped (no bug)](moved-district-seemed-never-dropped.md)
- [`status` called a sound node at a new address not ready](moved-node-is-called-unready.md)
- [A corner array that was carried outward got a new clock, and kept its old place](moved-rim-array-passes-for-a-step.md)
- [A table lost its waiting alerts if its new or old address was also another table's](moved-table-loses-waiting-alerts.md)
- [A map from ties followed a moved array, and told nobody](moves-unlisted-on-a-map-from-ties.md)
- [While parts split and merged, a backlog stayed unlocated](moving-parts-hold-up-backlog.md)
- [Two devices with one name went unnoticed while their counters kept pace](namesakes-in-step-go-unnoticed.md)
- [Narrowing a table's `kinds` retracted a real saw](narrowed-kinds-retract-real-saw.md)
- [A change of kind earned no revision, and ended the incident](near-arrays-decide-the-kind.md)
- [Near thunder alerts as a gunshot at flat arrays](near-thunder-alerts-at-flat-arrays.md)
- [A site whose machines all had new addresses never started, and did not say why](new-addresses-never-start.md)
- [After a step back, an array's new clock began hours late (fixed)](new-clock-begins-hours-late.md)
- [A new frame took its scale from air that another had measured long before](new-frame-borrows-stale-air.md)
- [New labels turned a known kind into `other`](new-labels-crowd-out-known-kind.md)
- [A new log began from a stale archive](new-log-begins-from-a-stale-archive.md)
- [A new shot at the spot of a retracted incident reached the tools up to two minutes late](new-shot-after-retraction-alerts-late.md)
- [A moved array's new tie was ignored after a busy spell](new-tie-ignored-after-a-spell.md)
- [New ties brought a tool only the newest 1,000 events of its sections](new-ties-alert-one-page.md)
- [New ties that moved only arrays which joined later were not sent](new-ties-not-sent-after-growth.md)
- [A new token in a cold start threw away all that the calibrator had heard](new-token-restarts-cold-start.md)
- [The next page of incidents held up every search after many revisions](next-page-slows-with-revisions.md)
- [The way back from an upgrade ended in a traceback](no-way-back-from-upgrade.md)
- [A node with a broker could hang for ever when it rebuilt its service](node-hangs-at-rejoin-with-mqtt.md)
- [A shot that could not be located got no line amid other noise](noise-hides-an-unplaced-shot.md)
- [An array that reports only noise got a place](noise-is-placed.md)
- [A saw with noisy bearings lost half of its lines](noisy-lone-saw-loses-its-lines.md)
- [A note filed a verdict that its writer had not given](note-files-a-verdict.md)
- [Test sounds that were entered with no network were lost](offline-test-sounds-are-lost.md)
- [Ties that shared an offset were confirmed](offset-ties-are-confirmed.md)
- [Clocks that were set every minute overloaded the calibrator](often-set-clocks-overload-the-calibrator.md)
- [Ties from before and after a whole site was moved were averaged](old-and-new-ties-averaged.md)
- [A disk that was copied just after a restore made its node exit after a later one](old-copy-of-restored-disk-exits.md)
- [A drill's withdrawals, limits and revocations entered a real restore](old-drill-overrules-newer-backup.md)
- [An old incident was never retracted in the tools](old-incident-never-retracted.md)
- [Marks made through a node of 0.3.0 replaced one another during an upgrade](old-node-replaces-marks-and-ties.md)
- [An old recording rang rangers as a live shot](old-recordings-are-dated-now.md)
- [A site that 0.3.0 or 0.4.0 had restored was taken for a trial](old-release-history-taken-for-trial.md)
- [Old shots were read across a slight step when they were solved again](old-shots-read-across-a-slight-step.md)
- [Ellipses of a rehung site left out how far its arrays had been carried](old-ties-hold-rehung-site-too-tightly.md)
- [A trial's revocation cut a real gateway off, one restore later](old-trial-cuts-gateway-off.md)
- [A trial restore vouched for a revoked token](old-trial-vouches-for-revoked-token.md)
- [New ties sent an SMS for each old volley](old-volleys-ring-phones.md)
- [Withdrawing one array retracted every shot of a month before](old-withdrawal-retracts-good-shots.md)
- [The past was read with a line from the other side of a step](older-line-from-across-a-step.md)
- [One array's chance window of retriggers was applied to a whole site](one-array-s-retriggers-for-all.md)
- [One bad sector in a single node's log refused every report for good](one-bad-sector-stops-the-log.md)
- [One flipped bit spoiled every scheduled backup, unseen](one-bit-spoils-every-stored-backup.md)
- [One device under two names counted as two witnesses](one-device-two-names.md)
- [One array that flooded made a node drop every other array's uplinks](one-flood-drops-all-uplinks.md)
- [One late peer held up every node's backlog](one-late-peer-holds-up-every-backlog.md)
- [One lost clock stopped a quiet site's checks of its time (fixed)](one-lost-clock-stops-site-time.md)
- [One refused notice, or many expiring tokens, stopped every notice](one-notice-stops-the-rest.md)
- [One shot proved the places of arrays that had changed spots](one-shot-proves-swapped-arrays.md)
- [Shots from one spot confirmed the headings of a site that had been rehung](one-spot-confirms-rehung-headings.md)
- [Shots from one stand set good arrays aside](one-stand-unseats-good-arrays.md)
- [An open shot stayed on the page after it was retracted](open-incident-outlives-retraction.md)
- [While a withdrawn token went on sending, a second token's copies reached neither the calibrator nor the locators](open-withdrawal-blinds-second-token.md)
- [The operator's view left out arrays that it should have shown](operator-s-list-misses-arrays.md)
- [Ordinary files of tiles left the map blank, or stopped the node](ordinary-tiles-leave-the-map-blank.md)
- [Another program's key in the folder of keys stopped a restore](other-key-file-blocks-a-restore.md)
- [A node served another site's archive](other-sites-archive-accepted.md)
- [Another site's disk led the log after a restart of all](other-sites-log-wins-restart.md)
- [A second tab stayed signed in, and a note passed to the next ranger](other-tab-stays-signed-in.md)
- [An older etcd could not join and did not say why, and a newer one filled the log](other-versions-of-etcd.md)
- [Three nodes that ran out of file descriptors all set their archives aside](out-of-files-discards-archives.md)
- [After an outage, old alerts were sent and a new gunshot never was](outage-drops-the-newest-shot.md)
- [A shot that could not be located got no line if the site stopped just after it](outage-drops-unplaced-shot.md)
- [A core that had fallen behind marked an outage late](outage-marked-late-after-catching-up.md)
- [A dead area said "100% reachable" if it covered a whole part](outage-of-a-whole-part-unmarked.md)
- [The backlog of an outage of weeks lost or misdated shots](outage-of-weeks-loses-shots.md)
- [A busy site left an outage's sounds unlocated, and each handover enlarged the debt](outage-sounds-stay-unlocated.md)
- [After a restart, a region that was cut off showed as healthy](outage-unmarked-after-restart.md)
- [Overlapping sweeps could starve an older debt](overlapping-sweeps-starve-a-debt.md)
- [A replica could not open the secrets of a backup that another node had made](own-machine-cannot-open-secrets.md)
- [A ranger's own Seen let his late False overrule a Confirmed that he had not been shown](own-seen-lets-late-false-overrule.md)
- [A False that waited overruled a later Confirmed, if the ranger had first tapped Confirmed](own-verdict-hides-rival.md)
- [Ties that were cut to three decimals passed once they were padded](padded-three-decimals-pass.md)
- [The page said "Alarm on" and did not ring](page-alarm-silent.md)
- [From after Until showed and exported the old span](page-backward-span.md)
- [A page that was behind the feed said Live](page-behind-says-live.md)
- [Exports differed from what the page was set to](page-export-differs.md)
- [The page hid warnings, and cut off or replaced what was typed](page-hides-and-cuts.md)
- [The page did not say that the site had no majority](page-hides-no-majority.md)
- [With a section chosen, the page said Live over positions that new ties had moved](page-is-live-while-its-requests-fail.md)
- [After a restore, an open page gave up its own reload](page-is-slow-to-return-after-restore.md)
- [A live page showed retracted shots for over a minute](page-keeps-retracted-shots.md)
- [The page kept a replaced revision, and counted one shot as two](page-keeps-superseded-revision.md)
- [The operator's list lacked new arrays, and kept retired ones](page-lists-wrong-arrays.md)
- [The page lost marks that it seemed to have saved](page-loses-marks.md)
- [The operator was given wrong places and advice](page-misleads-operator.md)
- [A page hid as false the shot that its ranger had confirmed](page-orders-marks-wrongly.md)
- [Signing out and reloading kept the wrong things](page-sign-out-and-reload.md)
- [A tap acted on what the ranger had not seen](page-taps-act-unseen.md)
- [Tests that hide a verdict from the map page could let it through](page-tests-let-a-call-through.md)
- [The tie form misreported, doubled and wiped ties](page-tie-form.md)
- [A pasted token lost the feed, and an old link wiped a good token](page-token-slips.md)
- [The page's verdict differed from the service's](page-verdict-differs.md)
- [A part retracted a right shot as a copy of the next one](part-retracts-right-shots.md)
- [Paused districts and backfills still took most of a processor](paused-background-fills-a-processor.md)
- [A paused calibrator kept its seat](paused-calibrator-not-replaced.md)
- [A paused search process hung every search, and the alerts behind one](paused-historian-hangs-searches.md)
- [A leader that woke from a pause changed an EarthRanger event's state](paused-leader-changes-event-state.md)
- [A former leader overwrote a newer position](paused-leader-overwrites-earthranger.md)
- [A member that had been sent SIGSTOP still acknowledged writes](paused-member-runs-on.md)
- [A node that was paused through a recovery gave old answers, and accepted a revoked token](paused-node-writes-to-new-log.md)
- [A standby that had been paused published a `delayed` line in a healthy region](paused-standby-publishes-pairs.md)
- [A phone never heard that its position had become doubtful](phones-miss-a-wider-ellipse.md)
- [With a fix for every array, the phones' shared bias made ellipses miss (fixed)](phones-share-a-bias.md)
- [A refused alert ignored sections, and a phone got no retraction after a day](phones-told-too-much-or-too-little.md)
- [The check missed a planted loss of the map, if only one epoch had a map](planted-loss-of-the-map-is-missed.md)
- [A report that was posted with no Content-Length got 200 and was dropped](post-without-length.md)
- [After a power cut, uplinks that a full queue dropped went unreported](power-cut-hides-full-queue.md)
- [After a power cut, late first heartbeats cost a quiet site its places](power-cut-unplaces-the-site.md)
- [On Python 3.13, a broker's usual private authority was refused](private-ca-on-new-python.md)
- [A link that turned slow during a probe was taken for half as slow](probe-sees-half-a-delay.md)
- [In a province's cold start one array was 176 m out, and one area's ellipses seemed to miss](province-cold-start-misses-locally.md)
- [Uplinks at QoS 0 were lost unseen](qos-0-losses-were-unseen.md)
- [With no majority a node held only 65,535 uplinks at QoS 1](qos1-holds-a-third.md)
- [Each reconnection in an outage held the same uplinks again](qos1-redeliveries-fill-the-hold.md)
- [A False that waited in a phone overruled a later Confirmed](queued-false-overrides-confirmed.md)
- [A False that waited hid a confirmed shot if somebody had since tapped Seen](queued-false-passes-seen.md)
- [A queued shot from rebooted arrays was dated by its receipt](queued-shot-after-a-reboot.md)
- [A shot that waited in a gateway's queue was dated by its receipt](queued-shot-dated-by-its-receipt.md)
- [A queue that drained gave a map from ties clocks that were hours out](queues-set-tied-clocks.md)
- [A withdrawal that was cancelled within a second left shots retracted](quick-cancel-loses-copied-shots.md)
- [Quick fire is doubled](quick-fire-is-doubled.md)
- [In a degraded region, two reports that agreed often got no `delayed` line](quiet-outage-hides-pairs.md)
- [A quiet site that had wholly moved stayed calibrated](quiet-site-moved-stays-calibrated.md)
- [A slight step back on a quiet site left hours of shots early](quiet-step-back-stays-early.md)
- [A burst to several nodes passed a token's quota of names](quota-passed-by-a-burst.md)
- [A node of 0.3.0 replaced an acknowledged mark](r1-old-node-overwrites-mark.md)
- [Thunder and helicopters were put on the ground (partly open)](r10-aircraft-on-the-ground.md)
- [On ridges and slopes, over 5% of ellipses missed](r11-r12-r22-steep-ground.md)
- [Over 5% of one kind's ellipses missed, and rain made ghosts](r13-r18-r19-r21-r45-kinds-that-miss.md)
- [R16, R35 and R36: slight steps, and the time of a quiet site (partly open)](r16-r35-r36-slight-steps-and-quiet-time.md)
- [A noisy park of 20,000 arrays was torn, or stopped growing (fixed in a replay)](r17-noisy-park.md)
- [A backup of a killed node lacked its last reports](r2-backup-of-killed-node.md)
- [Faint sounds are lost in rain and on islands (partly open)](r20-r40-faint-sounds-are-lost.md)
- [A start from a survey missed, with no directions or with wrong headings (fixed, but for recall)](r23-r24-survey-starts.md)
- [The final ellipses of a busy camp missed 5.1% on the true map](r25-crowds-miss.md)
- [One vehicle is several incidents, and two saws are one (open)](r26-r27-engines-split-or-merged.md)
- [A bullet's cracks passed for a bang hundreds of metres from the muzzle (fixed, but for three lone cracks)](r28-cracks-without-a-blast.md)
- [Young frames missed, above all when the calibrator restarted](r29-r31-young-frames-and-restarts.md)
- [An uplink that was answered 202 was lost if its node stopped](r3-held-uplinks-only-in-memory.md)
- [Among few ties, a wrong one drew the map aside unseen (covered up to 60 m)](r30-few-ties.md)
- [Two lobes on a strip swing about it, or stay two frames (open; ellipses cover it)](r32-hinge.md)
- [Without ties, a wrong scale made ellipses miss (covered up to 15 °C)](r33-untied-scale.md)
- [A moved array is trusted until it misses sounds, and slight changes go unrecorded (open)](r34-r38-slight-and-fresh-changes.md)
- [R37: wild reports or a slow backlog could set the site's time](r37-slow-backlog-sets-site-time.md)
- [Where sounds come eighteen times as thick, one in twenty is not located (open)](r39-crowd.md)
- [R4: a backlog that drained at its own pace passed for a second device](r4-backlog-passes-for-a-namesake.md)
- [A downpour in one district cost a chorus in another its faint shots](r42-surges-in-two-districts.md)
- [Heights got worse in 0.4.0 (fixed), and flat arrays' may be upside down (now stated)](r44-heights.md)
- [During an upgrade, a node of an earlier release kept that release's faults](r46-r60-old-nodes-keep-their-faults.md)
- [A restore with no surviving archive brought back revoked tokens](r47-restore-revives-token.md)
- [A device token could speak for any array without anyone choosing that](r48-any-token-any-array.md)
- [A place that was learned from withdrawn reports stayed, unasked](r48-place-from-withdrawn-reports.md)
- [An old copy can vote after a snapshot (open), or after `recover --without` (refused)](r5-r6-an-old-copy-that-votes.md)
- [Tokens travelled in clear unasked; nodes' keys never lapse, and viewers see where arrays are dense](r50-r51-exposure.md)
- [After a power cut, two sound replicas of three wait for the dead one (open for the first restart)](r52-one-dead-replica.md)
- [A client that was behind a busy feed never caught up](r53-feed-outruns-a-client.md)
- [Slowness on sites far larger than Fernmoor (open)](r53-r60-sites-past-their-size.md)
- [A leader that reached neither node of a crew waited 20 s](r54-crew-cut-off-from-the-leader.md)
- [The backfill was held for good after six crashes, and a harmful array's half minute was dropped](r56-backfill-held-for-good.md)
- [Past its capacity a site stored almost nothing, and kept changing its leader](r57-overload-collapses-the-site.md)
- [A running saw is located after 4 s, and 2 s are promised (open)](r62-saws-take-four-seconds.md)
- [With eight ties, the median ellipse was over 15 m (regression fixed; open for vague ties)](r63-tied-ellipses-over-15-m.md)
- [Without heartbeats, an outage of the whole site was not marked (now `unconfirmed`)](r64-whole-site-outage-unmarked.md)
- [A cold start in birdsong leaves arrays on the rim unplaced (open)](r65-rim-in-birdsong.md)
- [A standard client with no cursor missed lines](r67-standard-client-has-no-cursor.md)
- [Damage to old history in a large archive was found late, or never](r7-old-damage-found-late.md)
- [Alerts were given up, or counted as sent, and old ones were never corrected](r8-alerts-that-never-arrive.md)
- [One tied site misses 16% (no fault: an unlucky draw of honest ties)](r9-one-draw-of-ties.md)
- [A step back of the radio server's clock spoiled every array that rebooted afterwards](radio-servers-clock-step-loses-shots.md)
- [Single shots that end wrong in rare worlds (open)](rare-faults-in-any-order.md)
- [A history that a slow clock began was taken for a trial](real-history-taken-for-trial.md)
- [A real shot that never got a position was sent to phones as "was false"](real-shot-is-called-false.md)
- [A reboot in a radio outage published shots that never happened](reboot-in-outage-invents-shots.md)
- [A quick backlog after a reboot gave wrong clocks, doubled shots and false steps](reboot-in-short-outage-doubles-backlog.md)
- [A record whose applying failed stopped every node for good](record-stops-every-node.md)
- [A recovery applied the settings of a history that had been replaced](recover-applies-set-aside-settings.md)
- [A recovery began from a log that a later one had followed](recover-from-older-generation.md)
- [`recover --from-archive` lost the last second](recover-loses-last-second.md)
- [Arrays that were all redeployed were never placed again](redeployed-arrays-never-placed.md)
- [Arrays that were redeployed on a like layout were never placed again](redeployed-in-same-order-never-placed.md)
- [After a redeployment, history moved the earlier sounds to the new site](redeployment-rewrites-history.md)
- [A node that copied another's archive could do so again and again](refill-wastes-copies.md)
- [A refused `up` took `cluster.json` from a running site](refused-up-hides-cluster-file.md)
- [An uplink whose reports were refused was answered 200](refused-uplink-gets-200.md)
- [A region's state went back in time](region-goes-back-in-time.md)
- [Arrays that were rehung on nearby trees were set aside](rehung-arrays-are-set-aside.md)
- [After a round of battery changes, fixes trusted the old headings](rehung-arrays-give-wrong-positions.md)
- [A site that was rehung on nearby trees swung off its ties (fixed; a shared move is covered up to 50 m)](rehung-on-nearby-trees.md)
- [A map from ties kept narrow ellipses when all its arrays were rehung](rehung-site-keeps-narrow-ellipses.md)
- [Far shots from one side calibrated a rehung site at wrong places](rehung-site-misplaced-by-far-shots.md)
- [After all arrays were rehung, the map turned away from its ties](rehung-site-turns-off-its-ties.md)
- [A replica that rejoined waited for a silent peer, though a majority answered](rejoin-waits-for-silent-peer.md)
- [A documented move to new machines left history on one disk](remove-takes-historys-last-copies.md)
- [Removed nodes kept their share of a broker's uplinks](removed-nodes-swallow-uplinks.md)
- [After a restore, a removed replica took its vote back](removed-replica-returns-after-restore.md)
- [A replica that the operator had removed voted again](removed-replica-takes-its-vote-back.md)
- [Removing a tie took back a real move](removed-tie-undoes-a-proven-move.md)
- [Removing a moved site's old ties put its past at the new places](removed-ties-move-a-moved-site-s-past.md)
- [A map from ties kept what removed ties had told it](removed-ties-stay-in-force.md)
- [A renamed table neither corrected nor retracted what it had sent](renamed-table-amends-nothing.md)
- [A renewed certificate was not used, and the old one expired](renewed-certificate-unused.md)
- [An EarthRanger event that a ranger had reopened was resolved again and again](reopened-event-flaps.md)
- [With clocks at 1970, recognising one repeat read the whole history](repeat-lookup-reads-all-history.md)
- [A repeated retraction resolved an event that rangers had reopened](repeat-resolves-reopened-event.md)
- [A webhook kept the position of ties that were undone](repeated-opening-hides-undo.md)
- [`--kind gunshot --kind chainsaw` left out the gunshots](repeated-option-drops-gunshots.md)
- [Details that a ranger saved during an update were replaced unseen](replaced-details-were-unseen.md)
- [A replaced machine came back, and the two took the vote from each other](replaced-machine-returns-and-fights.md)
- [Anyone on the machine could read a replay's calibration](replay-calibration-readable.md)
- [A section's token got every line from before the ties](replay-shows-untied-lines-to-every-section.md)
- [While five replicas became three, one that restarted could not rejoin](replica-locked-out-while-resizing.md)
- [A report was in two live events](report-in-two-live-events.md)
- [A test of random lines could fail on a line of padding](report-test-misjudges-padding.md)
- [One resent report split the replicas](resend-splits-replicas.md)
- [A restart after a step of the clocks retracted earlier shots](restart-after-a-step-redates-the-past.md)
- [A node that restarted behind a slow link dropped every age](restart-behind-slow-link-drops-ages.md)
- [A calibrator that had restarted gave up places that it could not learn again (fixed)](restart-forgets-inherited-places.md)
- [A calibrator that restarted in a power cut found no clocks](restart-in-a-power-cut-finds-no-clocks.md)
- [A restart took a heartbeat for a sound, and released a tie that was held back](restart-releases-held-tie.md)
- [A restart split a resting saw's incident](restart-splits-incident.md)
- [After a restart, a shot that a wrong clock had dated got a second, `delayed` event](restart-tells-of-a-misdated-shot-again.md)
- [A restart soon after a site had moved laid its two eras on top of each other (fixed)](restart-undoes-eras.md)
- [A restart with the same boot number lost or misdated shots](restart-with-same-boot-misdates.md)
- [`/v1/restated` vouched for an epoch that a restore had lost](restated-wrong-after-restore.md)
- [Restating hid a line's marks of doubt](restating-hid-a-lines-doubts.md)
- [A resting saw could get a second incident](resting-saw-gets-a-second-incident.md)
- [A saw's next cut opened a second incident](resting-saw-gets-second-incident.md)
- [After new keys, a restore brought back removed tools](restore-after-new-keys-revives-tools.md)
- [A restore by root left files that the node could not read](restore-as-another-user.md)
- [A restore wrote settings that nothing could read](restore-breaks-settings.md)
- [`restore`, `recover` and `backup` crashed when run as the service's user](restore-crashes-as-service-user.md)
- [`restore` refused a backup that lay beside a folder named `origin`](restore-crashes-beside-origin-folder.md)
- [A restore to one node overrode the others unasked](restore-ignores-other-nodes.md)
- [A restore could go on deleting by a limit that had been lengthened](restore-keeps-a-stale-limit.md)
- [A restore could leave no admin](restore-leaves-no-admin.md)
- [A restore left a site with only an expired admin token](restore-leaves-only-an-expired-admin.md)
- [After a restore, tools kept positions that the site no longer held](restore-leaves-tools-wrong.md)
- [A restore lifted the limit of a first token that was newer than the backup](restore-lifts-limit-of-first-token.md)
- [A restore from S3 never ended on a link that kept breaking](restore-never-ends-on-a-breaking-link.md)
- [One backup restored on every machine at once gave three feeds](restore-on-each-machine-splits-site.md)
- [A restore overlooked some histories](restore-overlooks-histories.md)
- [A restore refused a sound copy of a chain, because the original was damaged](restore-prefers-damaged-original.md)
- [After a restore, frames' names and ties' versions were given again](restore-reuses-frame-names.md)
- [A restore brought back a limit that had been lifted](restore-revives-retention-limit.md)
- [`restore --revoke` refused a token that then came back from another machine](restore-revoke-refused-token-returns.md)
- [A restore under a clock that was ahead moved the service's clock for good](restore-takes-wrong-clock.md)
- [`init` after a restore left the history behind](restore-then-init-starts-empty.md)
- [A history restored to a node that is no replica was ignored](restore-to-a-worker.md)
- [A restore under a clock that was behind was thrown away](restore-undone-by-slow-clock.md)
- [A restore's withdrawal retracted nothing if the same one had once been cancelled](restore-withdrawal-does-nothing.md)
- [A rebuilt machine did not get its secret files](restore-withholds-secret-files.md)
- [A restored site acknowledged reports while one disk had the only archive](restored-site-acknowledges-on-one-disk.md)
- [Clients that had been away for 10 s stayed 40 s behind, and nothing said so](resumed-clients-stay-behind.md)
- [Clients that caught up together held up live shots](resuming-clients-stall-live-shots.md)
- [A surveyed site that was moved and surveyed again ignored the survey](resurvey-ignored.md)
- [Taking one tie again unplaced every array that had none (fixed)](retaken-tie-unplaces-the-rest.md)
- [Just after an upgrade, retention deleted days that it should have kept](retention-ignores-unconverted-days.md)
- [Retention refused live reports](retention-refuses-live-reports.md)
- [Retention could delete a short-lived state of a large map](retention-skips-epochs.md)
- [Retention deletes nothing while the leader keeps changing](retention-waits-for-a-steady-leader.md)
- [Retired arrays kept `SoundfixArraysOutOfUse` firing](retired-arrays-hold-alert.md)
- [A retraction moved an incident back to the section of its old ties](retraction-after-new-ties-swaps-sections.md)
- [A retraction named a time that its alert never had](retraction-names-another-time.md)
- [A retraction went out under the id of the update before it](retraction-reuses-webhook-id.md)
- [A detector that fired twice made most sounds two events](retrigger-doubles-shots.md)
- [Detectors that fire twice doubled most shots of a new tied site (partly fixed)](retriggers-on-a-new-map.md)
- [The retry of a refused update took an EarthRanger event from the ranger who had taken it up](retry-undoes-rangers-state.md)
- [An incident that returned while untied was never sent](returned-incident-never-sent.md)
- [A machine that returned from a silent outage stopped the other two for up to 6 s](returning-machine-stalls-the-others.md)
- [Retired names that returned to several nodes at once passed a token's quota](returning-names-pass-a-quota.md)
- [A node that returned late after a lossy `recover --without` overwrote the only copy](returning-node-destroys-records.md)
- [A node that came back after a lossy `recover --without` kept a history of its own](returning-node-diverges.md)
- [A returning node waited for a segment that no node had](returning-node-waits-for-deleted-segment.md)
- [A returning replica made a site of five wait again for one that was given up](returning-replica-undoes-without.md)
- [One reused array kept a new district from calibrating](reused-array-blocks-new-district.md)
- [A boot number that was used again retracted past shots on a map from ties](reused-boot-refits-an-ended-run.md)
- [Revoking a token dropped the held uplinks that had been answered 202](revocation-drops-held-uplinks.md)
- [A revoked admin's new token brought reports that counted](revoked-admin-s-tokens-bring-reports.md)
- [A revoked admin wrote through an old node that was locked out](revoked-admin-writes-through-locked-out-node.md)
- [A revoked token's feed went on for a quarter of a second](revoked-stream-lingers.md)
- [A revoked token brought retired arrays back, through a node that was starting](revoked-token-acts-through-lagging-node.md)
- [A revoked admin token's change took effect when a dead replica returned](revoked-token-acts-when-node-returns.md)
- [An export outlived its token](revoked-token-keeps-exporting.md)
- [A revoked token worked on a node that had been paused](revoked-token-on-lagging-node.md)
- [A node that was cut off stored a revoked token's uplinks when it was back](revoked-token-uplinks-stored.md)
- [A saw that was heard rev by rev stayed "saw or engine"](revving-saw-stays-in-doubt.md)
- [After a power cut a rifle shot can stand twice (mostly fixed)](rifle-after-power-cut-stands-twice.md)
- [Sounds that the locator refused counted against a right map](right-map-is-degraded.md)
- [Right arrays were set aside with a slipped run, and a corrected file did not bring them back](right-neighbours-set-aside.md)
- [A right survey was taken for a slipped one](right-survey-taken-for-slipped.md)
- [An array on the rim was left behind when a bend was straightened](rim-array-left-behind-by-a-solve.md)
- [A rock face's echo was published as a second gunshot](rock-face-invents-gunshots.md)
- [Rounding decides some of the checker's verdicts (partly fixed)](rounding-decides-near-limits.md)
- [A row cut its caution short, and a take-back read as Seen](row-cuts-its-caution.md)
- [A shot's own rumble hid it](rumble-hides-its-shot.md)
- [A shot that was fired while a saw ran got no line](running-saw-hides-a-shot.md)
- [Empty replicas founded a new site beside a running worker](running-worker-joins-empty-site.md)
- [After a salvage, a report that was sent again counted twice](salvaged-report-counts-twice.md)
- [Two backups or exports to one name shared a draft](same-name-backups-spoil-file.md)
- [With no network, a change of filters erased the saved list](saved-list-is-lost-or-passes-for-whole.md)
- [A running saw made a surveyed site throw its true headings away](saw-discredits-survey-headings.md)
- [A saw on a hill was taken for an aircraft, and never reported](saw-on-a-hill-never-reported.md)
- [A saw left the page when its last event was labelled a vehicle](saw-takes-kind-of-last-event.md)
- [On a young map, a saw was published as bangs outside their ellipses](saw-timers-pass-for-bangs.md)
- [After a withdrawal that reached back to the installation, saws were not located](saw-unseen-after-withdrawal.md)
- [One table's saws used up another table's limit](saws-use-up-the-gunshots-limit.md)
- [On five replicas, an uplink that got one copy never got its second](second-copy-of-held-uplink-never-made.md)
- [A second gun passed for the first one's rumble](second-gun-passes-for-a-rumble.md)
- [A second restore put epochs and cursors below the first's](second-jump-goes-back.md)
- [A second restore deleted the history that the first had set aside](second-restore-deletes-history.md)
- [In a quiet forest the fainter of two close shots was merged away](second-shot-merged-in-quiet-forest.md)
- [A second tap on Take back ended another ranger's Confirmed](second-take-back-ends-another-verdict.md)
- [A section across longitude 180 got no alerts](section-across-180-is-inside-out.md)
- [Shots in a section that was chosen with no network did not ring](section-chosen-offline-never-rings.md)
- [A section's token got 503 from `/v1/marks` once over 256 incidents were marked](section-token-cannot-list-marks.md)
- [A section's token got every position on an untied map](section-token-sees-an-untied-map.md)
- [A token for one section got another's positions and notes](section-token-sees-other-sections.md)
- [A ranger's mark overruled a verdict that he had not seen](seen-overrules-a-verdict.md)
- [A segment that was put back was not noticed](segment-put-back-is-not-noticed.md)
- [`Client.send` repeated a batch that could never arrive, and did not say so](send-never-ends-on-slow-link.md)
- [`Client.send` never stored a backlog over a thin link](send-never-ends-on-thin-link.md)
- [Send stored nothing, on a mark whose first try had landed](send-stores-nothing.md)
- [`detect` and the forwarder exited at the first 401, and lost their queues](senders-exit-at-a-refused-token.md)
- [With a `$share` topic, every uplink was acknowledged and dropped](shared-topic-drops-every-uplink.md)
- [Nodes that were cut off kept a share of the uplinks, and a loss among the shares was not reported](shares-of-uplinks-go-uncollected.md)
- [A map from ties believed a second survey that shifted it](shifted-resurvey-is-believed.md)
- [A short move of a young placement passed for a correction](short-move-takes-its-tie-along.md)
- [After one long slow spell, each short one passed for a step](short-spells-followed-after-one-long.md)
- [On a new site, a shot just after a long burst can get no line](shot-after-a-burst-gets-no-line.md)
- [One shot soon after a step of the clocks moved arrays by hundreds of metres](shot-after-a-step-moves-arrays.md)
- [A shot between a reboot and a long step stood twice](shot-doubled-across-a-long-step.md)
- [A shot whose reports came round a restart was never located](shot-during-restart-lost.md)
- [A cancelled withdrawal did not bring back a shot at the edge](shot-taken-for-an-aircraft.md)
- [A shot that was fired just before the page was reopened raised no banner](shot-while-closed-raises-no-banner.md)
- [A shot with no position dropped off the page's list, and showed no marks](shot-with-no-position-is-no-incident.md)
- [Shots between a reboot to a lower number and a step back were lost](shots-between-a-reboot-and-a-step.md)
- [A loud shot from beyond the rim got no line](shots-beyond-the-rim-get-no-line.md)
- [Show older brought back a shot that was retracted while it loaded](show-older-revives-shot.md)
- [Ties without their minus signs put a quiet forest in the wrong hemisphere, and nothing said so (now refused)](signless-ties-mirror-a-quiet-forest.md)
- [Connections that sent nothing could use up a node's files](silent-connections-use-up-files.md)
- [A site that is laid out again elsewhere, alike, has its shots put at the old place](site-laid-out-alike-elsewhere.md)
- [A loud shot that under half of the arrays named alerted nobody](site-outvotes-a-gunshot.md)
- [A link that changed by under 0.3 s bent its arrays' clocks](slight-change-of-a-link.md)
- [A link that changed slightly doubled shots for days](slight-link-change-doubles-shots.md)
- [The reports just after a slight step kept the wrong clock](slight-steps-are-dated-late.md)
- [A slip in one district of a survey set the silent districts aside too](slip-sets-quiet-rows-aside.md)
- [A slow disk under the leader made every alert seconds late](slow-archive-holds-up-alerts.md)
- [A slow backlog after a reboot destroyed the old boot's clock](slow-backlog-after-reboot-lost.md)
- [A backlog that drained slowly got sound arrays named as having broken clocks](slow-backlog-passes-for-a-restarting-clock.md)
- [One slow call held up a tool's new gunshots](slow-call-holds-up-a-gunshot.md)
- [A client that was behind never heard that a region was degraded](slow-client-misses-region-changes.md)
- [A backlog that came while the service's clock was slow was never located](slow-clock-drops-backlog.md)
- [After a restore on a machine with a slow clock, the other replicas gave back all that it was to end](slow-clock-undoes-a-restore.md)
- [A slow create landed after the retraction](slow-earthranger-keeps-ghost.md)
- [A gateway that had turned slow, and then a power cut, doubled half the shots](slow-gateway-and-reboot-doubles-shots.md)
- [A gateway that answered after 4 s rang the phone again and again](slow-gateway-rings-for-ever.md)
- [Slow HTTPS clients cost 1.2 MB each](slow-https-clients-pass-2-gb.md)
- [A site on slow links never resumed after a power cut](slow-links-never-resume.md)
- [A node that restarted beside a slow log stamped reports early (fixed)](slow-log-sets-clock-early.md)
- [With true clocks, a slow machine holds every position back (open)](slow-machine-holds-back-true-clocks.md)
- [A machine that was too slow to be ready kept etcd's lead](slow-machine-keeps-etcds-lead.md)
- [The slowest arrays take over 20 s to return after a reboot (partly fixed)](slow-return-after-a-reboot.md)
- [A slow webhook was not sent two gunshots in five, and nothing said so](slow-tool-lacks-gunshots.md)
- [Shots 3 to 6 s apart passed for a noise that goes on](slow-volleys-pass-for-noise.md)
- [A late shot was never located when a write to the log was slow](slow-write-drops-late-shot.md)
- [A backhaul that turns slower moved the site's time](slower-backhaul-moves-time.md)
- [A slower link passed for a step of the clocks, for good](slower-link-passes-for-a-step.md)
- [A backlog sent 100 lines at a time had its array's live reports refused](small-backlog-refuses-live.md)
- [The page said "Not found" of a sound that had proved to be in another section](sound-of-another-section-not-found.md)
- [A single node swapped its archive for a spare that its log could not bring up to date](spare-replaces-a-newer-archive.md)
- [A withdrawal that reached far back made a node end its core again and again](spared-bitmap-kills-core.md)
- [One long, sparse backlog held up every other late shot](sparse-backlog-holds-up-all-others.md)
- [Splitting a broker's table in two dropped the uplinks that it had kept](split-broker-table-drops-uplinks.md)
- [A split that left both sides with as many reports went unnoticed](split-with-equal-counts.md)
- [Steps of all clocks at different moments left sounds doubled](staggered-steps-stay-doubled.md)
- [A restore on a machine that was behind undid what the other machines knew](stale-replica-revives-token.md)
- [The estimator's solutions moved corrected shots back to their wrong times, and doubled them](stale-solutions-undo-corrected-times.md)
- [Well regions of a site of several parts were marked as overloaded](standby-skip-degrades-regions.md)
- [A starting node stamped marks with its own wrong clock](starting-node-stamps-wrong-clock.md)
- [A node that lost the log as it started hung for good if a recovery then began a new one](starting-node-waits-for-replaced-log.md)
- [After a restart, `status` did not list a dead node](status-forgets-dead-replica.md)
- [`urls` were not where `up` had put the nodes](status-urls-are-stale.md)
- [`status` showed a wiped replica as ready](status-vouches-for-a-wiped-replica.md)
- [A link that has always been slower is not learned](steady-slower-link-is-not-learned.md)
- [A step back in the cold start misdated shots for 15 minutes](step-back-in-cold-start-misdates.md)
- [A step back in a quiet forest left shots with wrong times](step-back-in-quiet-forest-misdates.md)
- [A step back that passed for drift left a shot outside its bounds (fixed)](step-back-passes-for-drift.md)
- [A slight step just before a silence shifted all the past (mostly fixed)](step-before-a-silence-shifts-the-past.md)
- [A step in an outage moved all that a stand-in had dated](step-in-an-outage-voids-a-stand-in.md)
- [A step in height along a border had sounds published twice](step-in-height-doubles-border-sounds.md)
- [A step in a radio outage doubled the backlog's shots](step-in-outage-doubles-backlog.md)
- [A step in a long backlog was never dated, and its shots stayed doubled](step-late-in-long-backlog-stays-doubled.md)
- [After months of rare shots, a step passed for drift and moved the past](step-passes-for-drift-after-silence.md)
- [A step that came with a move was listed only if the move was found slowly](step-with-a-move-goes-unlisted.md)
- [Clock steps in a quiet forest misdated shots](steps-in-a-quiet-forest.md)
- [A step and its reversal inside one backlog go unseen (open)](steps-that-cancel-in-a-backlog.md)
- [A flipped bit in `marks.stop_id` made replicas differ](stop-id-bit-splits-replicas.md)
- [A node's stop waited for a fork server that was compiling](stop-waits-for-a-compiling-fork-server.md)
- [A test that stopped its site lost the port to another test](stopped-test-site-loses-its-port.md)
- [A store whose listings have no ETag took no backup](store-without-etags-takes-no-backup.md)
- [Names that reported once kept a quiet site from ever having a map](strangers-keep-a-site-from-its-tied-map.md)
- [Strays kept a tied site from getting any map](strays-keep-ties-from-a-map.md)
- [The backfill located strays as sounds on a quiet site](strays-located-on-a-quiet-site.md)
- [A stutter of the log slowed the next failover](stutter-slows-the-next-failover.md)
- [A summary on its way brought a retracted shot back to the page](summary-revives-retracted-shot.md)
- [A survey was discarded once its first few arrays had calibrated themselves](survey-ends-before-all-arrays-are-out.md)
- [A surveyed site kept a clock row for every boot](survey-keeps-every-boot.md)
- [`ties --clear` ended a survey for good](survey-lost-after-clear-and-undo.md)
- [A dated tie for a moved array dragged a survey's earlier sounds along](survey-move-shifts-history.md)
- [When a survey came back, old shots were published again](survey-return-doubles-old-shots.md)
- [A survey that came back dropped the arrays that only sounds had placed](survey-return-unplaces-the-rest.md)
- [A survey whose names had slipped a row stayed in force](survey-with-slipped-names.md)
- [A busy surveyed site ran full rounds every 1.5 s, not every 8](surveyed-site-runs-rounds-too-often.md)
- [Swapped ties were judged as if no site were longer than two degrees](swapped-ties-on-a-long-site.md)
- [A fresh install stopped for a minute at its first calibrated report](sweep-compiled-while-leading.md)
- [Two shots at nearly one spot ended as three events](sweep-leaves-a-third-event.md)
- [With a table for each kind, one table retracted the other's live saw](table-per-kind-retracts-live-saw.md)
- [No setting let an alert reach OpenTAKServer over TLS](tak-certificate-name.md)
- [A take-back ended the verdict of a ranger with the same label](take-back-ends-a-namesakes-verdict.md)
- ["Take back False" could end a Confirmed](take-back-ends-another-verdict.md)
- [A takeover of a busy part leaves copies of sounds standing (partly fixed)](takeover-forgets-waiting-copies.md)
- [While copies flowed, each takeover swept every spared report again](takeover-owes-every-spared-report.md)
- [A tap opened another row than the one that was read](tap-opens-another-row.md)
- [A test sound that was never made showed as heard by 60 arrays](test-sound-that-was-never-made-shows-green.md)
- [An untied map believed dead thermometers](thermometers-stuck-at-zero.md)
- [Parts left the sounds on a thin margin doubled](thin-margins-leave-twins.md)
- [After a repeated restore, one elsewhere put the counters back](third-restore-goes-back.md)
- [A replica that had served alone kept a history of its own](three-to-one-and-back-diverges.md)
- [Thunder that stood out from a drizzle passed for shots](thunder-in-drizzle.md)
- [Thunder got lines on a tied map once some arrays had headings (partly fixed)](thunder-on-a-tied-map.md)
- [Offsets in a heading, and hemispheres with no heading, were misread](tie-columns-misread.md)
- [The form for ties replaced, undid or overwrote the wrong thing](tie-form-loses-or-undoes-the-wrong-thing.md)
- [A tie taken at an array's new place went to its old place](tie-of-moved-array-goes-to-old-place.md)
- [A set of ties lost its author](tie-set-loses-author.md)
- [A GPX file of ties, and an EUI in capitals, named no cause](tie-slips.md)
- [A right tie was blamed with its array's wrong one, and a new tie was green before it was judged](tie-state-kept-by-array.md)
- [Two districts' maps from ties lay at different heights](tied-districts-at-different-levels.md)
- [A map from ties did not notice two devices under one name](tied-map-misses-shared-names.md)
- [Ties above the header were dropped without a word](ties-above-header-dropped.md)
- [Many ties tilted a long site by kilometres](ties-tilt-a-long-site.md)
- [An undo after a restore went a step too far](ties-undo-after-restore.md)
- [A version of the ties could be given twice](ties-version-given-twice.md)
- [Many ties put the ends of a wide site 14 m out](tilt-shortened-a-wide-site.md)
- [A radio with time slots lost, doubled and misdated shots](time-slots-lock-the-lags.md)
- [A tie with `accuracy_m` 1e-300 crashed the calibrator](tiny-accuracy-crashes-calibrator.md)
- [A token that listed every section was signed out on a busy site with no ties](token-of-every-section-is-signed-out.md)
- [Reports had no token for a day after an old node was removed](tokens-unrecorded-after-upgrade.md)
- [After a takeover, a tool missed a saw's sounds of another kind](tool-misses-other-kinds.md)
- [After an upgrade from 0.4.0 a webhook ended 11-51 m from an incident's position](tools-keep-old-release-s-positions.md)
- [A request that came as a node became ready was cut off, with a traceback](transport-closed-at-changeover.md)
- [A trial's backups passed for the real site's newest](trial-backs-up-to-the-real-store.md)
- [A trial whose nodes were written by hand got its tools back](trial-gets-its-tools-back.md)
- [A trial kept the broker that an earlier restore had left waiting](trial-keeps-waiting-broker.md)
- [A trial that was made real by its settings stayed a trial](trial-made-real-by-its-settings.md)
- [A trial could not be kept from the real broker](trial-steals-real-uplinks.md)
- [A large map's rate of clutter was a fifth too low](turns-underrate-clutter.md)
- [Clocks from two epochs made two events of one old shot](two-epochs-times-double-a-shot.md)
- [Two guns 200 m apart were merged as copies of one sound](two-guns-merged-as-copies.md)
- [Two guns passed for a volley whose shots disagree](two-guns-pass-for-a-disputed-volley.md)
- [The difference between two radio servers' clocks passed for a wait](two-radio-servers-misdate-shots.md)
- [Two tables with one `url` left an EarthRanger event active](two-tables-make-event-active.md)
- [Two tests failed once on a full machine](two-tests-raced-the-machine.md)
- [A report that two tokens brought was withdrawn with the first](two-tokens-one-withdrawn.md)
- [A recovered history that was only in the log passed for a trial](unarchived-history-passes-for-a-trial.md)
- [An array was called calibrated at a wrong tie that no sound had checked (fixed)](unchecked-tie-called-calibrated.md)
- [Shots that no clock can date are only announced (open)](undatable-shots-are-only-announced.md)
- [An undo of ties that a later set had replaced made an empty version](undo-makes-an-empty-version.md)
- [An undo of ties was refused as if its version did not exist](undo-misses-its-set.md)
- [Undoing a restore read only one replica's log](undo-reads-one-log.md)
- [After a history was given back, an undo removed another token's tie](undo-takes-a-given-back-tie.md)
- [Undo took away another operator's fix](undo-takes-a-shared-fix.md)
- [Undoing a restore dropped what only the other replicas had](undone-restore-lacks-reports.md)
- [A copy of the feed kept positions from ties that had been undone](undone-ties-not-restated.md)
- [A recording that was never closed read as a quiet one](unfinished-recording-reads-as-quiet.md)
- [A column with no heading was joined to the angle before it](unheaded-column-joins-the-angle.md)
- [A ping that healthchecks.io did not recognise counted as arrived](unknown-check-counts-as-pinged.md)
- [A report could be in two live events if its clock changed unannounced](unlisted-clock-change-doubles-reports.md)
- [A `delayed` twin of a located shot now stands for good (open)](unlocated-twin-stands-for-good.md)
- [Startled birds, or a located gun, hid a shot that could not be located](unplaced-shot-beside-other-sounds.md)
- [A restore took a folder that it might not read for an empty one](unreadable-backups-passed-for-none.md)
- [A segment with a bad sector was never mended](unreadable-segment-never-mended.md)
- [Another site's disk was not recognised if its archive was unreadable](unreadable-stranger-not-recognised.md)
- [An untied site of 0.3.0 never sent EarthRanger or TAK its older shots](untied-030-site-never-sent.md)
- [An untied map that automatic fire has made mixes its rounds (open)](untied-map-mixes-rounds.md)
- [Every update wiped the details that rangers had filled in](update-wipes-rangers-details.md)
- [On a site with a worker, an upgrade ended after a few seconds' silence](upgrade-ends-early-with-worker.md)
- [An upgrade sent a tool that was added under 0.3.0 every incident from before it was added](upgrade-floods-earthranger.md)
- [A rolling upgrade stopped all three nodes at once](upgrade-indexing-stops-site.md)
- [On an upgraded site, clearing the ties and putting them back made deleted events again](upgraded-site-remakes-deleted-events.md)
- [On a site upgraded from 0.4.0 before its first ties, TAK missed incidents over a day old](upgraded-untied-site-tak-gets-nothing.md)
- [A site whose arrays hung upside down lost its latitudes, and was told the wrong causes](upside-down-arrays-were-not-named.md)
- [A body of reports in UTF-16 was refused, though `replay` took the same file](utf-16-body-refused.md)
- [A vague event replaced a sharp one, only because its epoch was newer](vague-event-of-a-newer-epoch-replaces-a-sharp-one.md)
- [In a bucket with versions, no old backup was ever freed](versioned-bucket-never-shrinks.md)
- [A volley after a quiet day was taken for a running source](volley-after-quiet-day-loses-shots.md)
- [What a volley left over became a lasting source, and cost a shot its event](volley-leftovers-become-a-run.md)
- [A volley's shots were mixed while clocks were vague (fixed for vague fixes)](volleys-mixed-on-vague-clocks.md)
- [Nodes that waited for a missing replica took no uplinks](waiting-nodes-take-no-uplinks.md)
- [Updates that were not due held up corrections](waiting-updates-block-corrections.md)
- [A source that moved in small steps was shown where it had been](walking-source-shown-where-it-was.md)
- [`watch` called a shot retracted that had only left the token's section](watch-calls-a-moved-shot-false.md)
- [The way back to an earlier release ended in a traceback](way-back-needs-an-unstated-step.md)
- [Rain, birds, saws and thunder taught a map from ties nonsense](weather-teaches-the-map-from-ties.md)
- [A backlog that was a week old was located badly or not at all](week-old-backlog.md)
- [A well region is marked degraded among busy camps](well-region-degraded-in-camps.md)
- [Heartbeats with whole seconds were taken for exact](whole-second-heartbeats-set-tied-clocks.md)
- [Times in whole seconds crashed the calibrator](whole-second-times-crash-calibrator.md)
- [A node that was behind refused reports by a token's former limit](widened-token-refused-on-lagging-node.md)
- [Wider filters, and then new ties, opened old incidents](wider-filters-open-old-incidents.md)
- [A withdrawal retracted sounds that new ties had moved](withdrawal-after-new-ties-loses-shots.md)
- [A withdrawal retracted a shot that five other arrays had reported](withdrawal-ignores-unlisted-reports.md)
- [A lost answer made two withdrawals, or two tokens](withdrawal-made-twice.md)
- [A withdrawal retracted sounds whose other reports had come late from far-off clocks](withdrawal-misses-backlog-of-unset-clocks.md)
- [Withdrawing a token whose reports a second token had also brought stalled every node (in part open)](withdrawal-of-long-overlap-stalls-site.md)
- [A withdrawal opened incidents from before a tool was added](withdrawal-opens-old-incidents.md)
- [Withdrawing one array retracted a saw that seven others heard](withdrawal-retracts-saws.md)
- [A withdrawal that came from another log could skip the backup's own reports](withdrawal-skips-forked-reports.md)
- [A withdrawal retracted shots of a week before, and blurred the rest](withdrawal-spoils-old-events.md)
- [After a restart, a withdrawal made deleted EarthRanger events again and replaced rangers' titles](withdrawal-undoes-rangers-work.md)
- [Withdrawn reports ended a retirement that came before their `since`](withdrawn-reports-end-retirement.md)
- [Withdrawn reports revived a retired array, and counted in a replay](withdrawn-reports-still-counted.md)
- [Recalibrating retracted right events](withheld-arrays-retract-right-events.md)
- [`recover --without` reported success beside a rejoining replica, and the site stayed down](without-hangs-beside-a-learner.md)
- [The advice to go on from a worker lost reports that a replica had](worker-advice-loses-reports.md)
- [One request made a worker fill its disk](worker-fills-its-own-disk.md)
- [A write that reached EarthRanger or TAK over five minutes late stood](write-over-five-minutes-late.md)
- [Impossible altitudes in a survey doubled and lost shots](wrong-altitudes-double-shots.md)
- [A clock that was wrong while uplinks were held gave them false ages](wrong-clock-misdates-held-uplinks.md)
- [A wrong clock let a restore overrule later history, or put cursors back](wrong-clock-orders-histories.md)
- [The leader's wrong clock stopped all alerts](wrong-clock-stops-alerts.md)
- [A wrong count in one etcd database spoiled that member's log after a power cut](wrong-count-in-etcd.md)
- [A wrong map lost most shots in silence, while its region said `healthy`](wrong-map-loses-shots-in-silence.md)
- [A slightly or smoothly wrong map is noticed late, or never (partly fixed)](wrong-map-noticed-late.md)
- [A trial in a yard kept the forest from calibrating](yard-trial-blocks-calibration.md)
