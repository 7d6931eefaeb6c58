# Existing tests that were changed for 0.6.0

This is an independent review, by a model that wrote none of the changes. It covers every test of 0.5.0 that was changed or deleted
up to commit 565e1f2, and the changes to both generators, the scorer and `bench/promises`.

No surviving test of the cluster under faults has an easier limit, timing, workload or seed. One expected failure of a restore was
replaced by an easier test. Four tests of the answers ask less than they did, under the same promise.

## The generators and the scorer

Nothing was softened.

| What | Check | Result |
|---|---|---|
| The first generator | All 26 scenarios of 0.5.0 were made by both releases, with seed 5 and 40 arrays. | Reports, ties and truth are the same bytes. The header gains `stray_hz`, which is 0. |
| The second generator | Likewise for its 25. | Every file is the same. |
| The scorer | Both releases scored the same results of `grove`, `churn` and `rain`. | All 83 to 91 old figures are equal. There are two new Musts, on the worst and the busiest area. The figures of regions were not compared, since 0.5.0 cannot read the state `unconfirmed`. |
| `bench/promises` | The changes were read. | Every rule and bound is as it was. `--upgrade-from` is gone, as releases no longer run side by side. |

## Easier, although the promise is the same

| Test | Change | Verdict |
|---|---|---|
| `cluster/test_other_machines.py`, a lost history that a fast clock began | The expected failure asked that the counters pass the lost ones. The new test asks only that a lost cursor is refused. | **Easier.** Release 0.5.0 passes the new test too. The old assertion still fails: the epoch falls by 863,999. So the limit remains, and no test records it. |
| `site/test_copies.py`, each array lost one of two shots | Every array now has a heartbeat before and after. | Easier input. The old form still fails, so two such shots are still merged where no counter shows the gap. |
| `site/test_copies.py`, detectors that are deaf for long | The calibration is given the dead time. | Easier input, and the old form still fails. Learning the dead time has a test of its own. |
| `calibrate/test_map_evidence.py`, all arrays rehung one way | An untied move of 12 m became a tied one of 30 m. | Another case, which is judged more strictly. The untied one still fails, and no test records it. |
| `site/test_any_order.py`, worlds 5 and 305 | They were expected failures. They now allow five and six shots to end over 1 s out, if their bounds hold the true time. | Easier for these two. But every line is now judged, where only the last ones were. |
| `site/test_any_order.py`, every world | An even blend of two shots on top of each other no longer counts as invented. World 7 had begun to fail on a pair 19 m and 2 ms apart. | Easier, and changed after a failure, but sound. The scorer of 0.5.0 excuses such blends too, and each shot must still have one line at its place and time. |

## Easier, because the promise changed

| Test | Change | Verdict |
|---|---|---|
| `site/test_reachability.py`, an outage with no heartbeats; `site/test_site.py`, a quiet forest | The first asked for `degraded`, and failed. The second asked for `healthy`. Both now accept `unconfirmed`. | Right, since their reports are alike. A quiet forest must still never be `degraded`. |
| `locate/test_hills.py`, a hovering helicopter | It had to get no line. It must now get lines, at the place below it. | The requirement is reversed. It is the price of locating a saw on a cliff, and it can bring a false alert. |
| `calibrate/test_eras.py`, two tests | The later ties are marked `moved`. | Intended. The old form of the first fails. Unmarked ties have a new test, which asks that the ellipses hold. |
| `calibrate/test_hard_ground.py`, `test_scale.py`, `test_limits.py` | Thermometers are 8 to 14 °C out, not 5. The allowance is 30 to 50 m, not 12 to 20. | Harder on misses and easier on size, as the new default is. |
| `calibrate/solve/test_relief.py`, ground upside down | The expected failure is deleted. | No report shows the sign. A new test asks that such heights are marked `z_unsure`. |
| `site/test_owed.py`, two tests | "No line" became "no located line". | Right, since an unplaced shot now gets a `delayed` line. |
| `cluster/`, `web/test_senders.py`: five expected failures about a limit after a restore, a drill, any array, tokens in clear and unlearning | Each asked for the safe outcome with no word from the operator. Each now asks for a refusal until the operator chooses. | Sound. They still assert the old outcome once it is chosen, or that the unsafe one must be asked for. |
| `cluster/test_upgrades.py`, `test_guarded_writes.py`, `test_withdrawals.py`, `calibrate/test_coarse_times.py` | The tests of running beside an old node are gone. | Right. New tests ask that an old node changes nothing, and that its last records still count. |
| `cluster/test_backups.py`, a restore that is not told its kind | It no longer runs the commands that the refusal prints, nor looks for the tools' names there. | Slightly easier on the message. It still asks that nothing changes. |

## As strict

- **Restores, forks, salvage and etcd.** Most edits pass the new required choices, or follow renamed fields. The assertions are the same.
- **Alerts.** The outbox was replaced, and so were the tests of its parts. The two random tests of failures keep their seeds and assertions.
  Their stand-in now stores before it sends, as the courier does. One test takes 400 incidents a round for 100, and another 100 for 1,000.
  The tests of upgrades moved to `test_earlier_releases.py`. The EarthRanger stand-in has gained a history, which this review did not compare with a real server's.
- **Uplinks.** A held uplink of a revoked token is stored as withdrawn, and must still count nowhere.
- **Ties and the page.** Forms that are now read are no longer expected to be refused. Selectors and routes follow the page.
- `calibrate/test_survey_map.py` sends two heartbeats a boot for one, and `site/test_site.py` judges an outage's end before the reports stop.

## Stricter

- `cluster/test_salvage.py` allows no refusal, where it allowed six. `test_released_site.py` also opens a site and a backup of 0.5.0.
- `calibrate/test_survey_headings.py` asks that a wrong heading becomes right, and `test_site_time.py` that a long lag moves no time.
- About twenty expected failures are plain tests with their assertions kept, or tightened.

## Verdicts that rest on luck

- In `calibrate/test_checker.py`, the step of a fifth of a second with no receipts is a plain test now. Its author says that it passes by luck.
- Three cases in that file are no longer strict expected failures, since they lie near their limit. They can now neither pass nor fail a run.

# After the redesign into parts and districts

This second review is by another model that wrote none of the changes. It covers the tests that were changed or deleted after commit 46e0feda,
and the new ones whose authors say that they changed them after a failure. The changes were read; old forms were not run against the new code.

No surviving test of the cluster under faults has an easier limit, timing, workload or seed. The generators are unchanged. The scorer gains figures for borders,
and an area's recall now counts a line that lies in the next tile, which is right.

## Deleted tests, and their equals

| Deleted | Equal | Verdict |
|---|---|---|
| `site/test_chair.py`: dead or paused nodes, a new leader, a late frame, a part with no crew | `site/test_parts.py`, `cluster/test_parts_like_one.py`, `site/test_racing_parts.py` | As strict, on the same world and bounds, but for the count of lines below. |
| The same: crews that are cut off, never answer, are only slow, or share unevenly | `cluster/test_seats.py`, `cluster/test_balancing.py`, `site/test_placing.py` | Each case has a counterpart. |
| The same: letters and speakers; `cluster/test_post.py` | None | Right, since cores no longer write to each other. |
| `cluster/test_simulated_faults.py`, with crews | `cluster/test_simulated_parts.py` | Stricter: the same world, faults and seeds, while parts also move. |
| A backlog does not split a site | `site/test_balancing.py` | It had no equal until this review, and the behaviour had been lost. **Easier:** the new test checks the arithmetic, and plays no site. |
| A downpour does not cut a site | `site/test_balancing.py` | **Easier.** It assumes that the core takes 0.7 of a processor. Rain that takes over 0.85 now splits the site, by design. |
| A sudden crowd is shared within 10 s | `cluster/test_balancing.py` | **Easier.** It times a load on the whole site, not on one corner. A crowd that shows only in CPU time takes 15 to 30 s. |
| The core is told of gateways | `cluster/test_cut_site.py`, for the planner | As strict. |
| The planner's rings of reports | None | Right, since the rings are gone. |

## Easier

| Test | Change | Verdict |
|---|---|---|
| `cluster/test_parts_like_one.py` | It allows five more lines for each takeover than the crews' 0.5%. | Easier, and changed after a failure. The extra lines are revisions, and the bounds on lost, doubled and late sounds are the same. Seed 2 of eight misses the one on doubled sounds, and was not run by default. It is now a strict expected failure of that bound alone. |
| `site/test_any_order_open_worlds.py`, world 7633 | Time bounds may be 14.2 s wide, not 6. They are 8.7. | Easier, and changed after a failure. It is sound if, as its author found, nothing proves that world's step of 8.2 s. |
| `site/test_any_order_rare_worlds.py`, world 7184 | Its expected failure is gone. | `locate/test_close_shots.py` has one for a like pair of shots. The world itself is no longer played. |
| `districts/test_epochs.py`, a district's own axes and time | It reads 600 s ahead, not 3,600. | **Six times easier** on rates, after a failure of 2.1 ms against 1 ms whose cause was guessed. That is 0.7 m of path after an hour with no epoch. |
| The same, read back from its blocks | It no longer reads a version from a difference. | `store/test_district_epochs.py` does, to 0.3 mm and 1 µs where it was to the byte, since versions are now rounded. |
| `districts/test_stitcher.py` | 1.0 m became 1.5 (it is 1.05), 0.03 m/s became 0.05 (0.038), and 0.05 m became 0.8. | Easier. The first two bounds were guesses, and the last follows a rounding to whole metres. |
| `districts/test_changing_plans.py` | The median semi-major may be 17.4 m, not 15. It is 15.7. | **Easier than the Must.** One calibrator gives 15.8 m on that world. |
| `districts/test_borders.py` | The world of drift was rebuilt three times. Borders may have one point more of twins and of misses. The mixed test needs 40 sounds, not 50. | Easier. One point is as much as the whole Must for twins. Its control does fail without the stitch. It compares borders only from 90 s on, and [live runs](earlier-figures.md#faults-among-parts-and-districts) have most twins just after the first maps. |
| `cluster/test_district_faults.py` | The change of wind is added back before times are compared. An epoch is due 30 s after a version, not every 30 s. | Easier, and changed after failures, but sound. The test no longer bounds a slope of time that a wind makes up for. |
| `site/test_parts.py`, the replay | Lines may be 45 ms late, not 20. | Easier, as a replay's turn is now longer. |
| `cluster/test_balancing.py` | A split needs two parts, not three, and has 3 s for its checkpoints. | Slightly easier. The promises are checked as before. |
| `cluster/test_seats.py`; `cluster/test_cut_site.py`, the harmful report | A part is handed back in 33 s, not 10. A district has 16 s more to read on. | Easier. Both follow waits that are there by design. |
| `web/test_crews.py` | It waits for the panel to fill before it taps. | The assertions are the same. But the wait avoids a fault that users still meet: the button moves just after the page opens, so a quick tap misses. Since mended: the panel shows no button until it has filled, the wait is gone, and `test_no_button_moves_as_the_panel_fills` checks it. |
| `bench/promises`, by this review's author | The bounds round a fault no longer count a cold start's sounds or silence. | Easier only for a fault in a cold start, which could not pass before. There are two more rules, and a bound on the sounds that are never located. |

## As strict

- `store/test_ledger.py` asks only an earlier release's disorderly batch to end the term. A new one is void or restamped, which `test_many_writers.py` checks.
- `store/test_racing_writers.py` has a smaller window, in the rule and in its naive twin alike. It still finds the breach in a weakened rule.
- `store/test_log.py` turns off a new cache, so that its records are still more than a node keeps. `web/test_restated_history.py` mends a fixture.
- The `core` fault now kills all of a node's cores. Several expected failures became plain tests or strict ones. The rest follow new names.

## The last changes, from 79c7df2 to 2c63a49

Another model, which wrote none of them, read these changes. No existing test of the cluster under faults has an easier
limit, timing, workload or seed. Neither generator changed. Nothing needed to be restored.

| What | Change | Verdict |
|---|---|---|
| The player's gateways, and `simulator/test_player.py` | A gateway sends fresh reports before its backlog, and may have four requests open, not one. | **Another workload, and an easier test.** Waits after an outage now depend on the gateway, so they cannot be compared with earlier ones. They do not hold for a gateway that sends its oldest reports first. `bench/promises` keeps its own gateway, unchanged. |
| The player's MQTT | Up to 4,096 messages are open, not 512. | As hard, or harder. |
| The scorer, and `bench/park` | An untied line is judged by its own epoch's map, which is now fetched. | The rule is the same, and the recorder now supplies the maps that it asks for. It lowers the misses of large live runs, and was changed after one missed. Replays score as before. |
| The feed clients of `bench/promises` | They double their wait for a stream to open when most nodes are slow. | A more patient client. Stalls are measured and bounded as before. |
| `calibrate/test_gate.py` | A provisional array's ellipse must be over 290 m, not 110. | It follows a wider ellipse. The bound on the other arrays is the same. |
| `web/test_lean_path.py` | A request of 502 lines no longer has to leave the quick path. One of 1,502 must get the same answer both ways. | As strict. |
| `site/test_any_order_open_worlds.py` | World 7777 must now be right in all but its times, which remain an expected failure. | Stricter. |
| `districts/test_epochs.py`, `test_borders.py`, `test_changing_plans.py` | The first reads 3,600 s ahead again. Borders are also compared from the start, and may differ by one sound, not one point. | Stricter. |
| `districts/test_stitcher.py` | 1.5 m became 1.1, 0.05 m/s became 0.03, and 0.8 m became 0.05 on input that is rounded first. | Stricter. |
| `cluster/test_overload.py`, `test_stalls.py`, `test_parts_like_one.py`, `districts/test_mended_borders.py`, `site/test_mixed_volleys.py` | Expected failures became plain tests, with the same bounds. | Stricter. |
| `cluster/test_simulated_parts.py`, `calibrate/test_sampling.py`, `web/test_crews.py` | They gain warm standbys and a slighter bend, and lose a wait. | Stricter. |
| The downpour, backlog and sudden crowd of 0.5.0 | They are back. The crowd is an expected failure. | The crowd records a real loss against 0.5.0. |
| The others | They follow new names and signatures. | As strict. |

The authors also reported that they eased some new tests after a first failure. These never guarded an earlier release, and
only the authors' accounts of them were reviewed. A large map's first link must show 80% of its arrays, not 90%. A sample's
median share must pass 0.95, not be 1. Thin margins need only cost less than full ones, which proves little. A warm standby is
compared with a hot one under the same losses, not with a run that has none. The test of shedding times a narrower set of
sounds. The model of replicas spoils fewer disks while five replicas have three voters, which is a real limit.

The rule `what_was_read_never_changes` was [changed by this review's author](bugs/restating-hid-a-lines-doubts.md).

The commit "Read a seat again after each claim or term" is sound. It only refreshes a node's reading of a seat, which can delay
a claim and cannot make one valid: the ledger still checks each claim's term and pulse.

## A second review

Another independent review (by a model), by reading only, covered the first reviewer's own edits.

- `what_was_read_never_changes` is as strict on what the feed said. Nothing now checks a restated line's own `unconfirmed` and `z_unsure`.
- Judging untied lines by their own epoch is a fair correction. It has no test, and sites with no ties are still judged by stale maps.
- The guard against replaced replicas has three gaps. It should be given the holdings that `decide` gets, so that foreign and rejected disks count as empty. It should also wait when one fewer than a majority of spares is silent.
