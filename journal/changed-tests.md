# Existing tests that were changed for 0.5.0

An independent check, by a model that wrote none of the changes, of every line of a test or benchmark of 0.4.0 that was changed or
deleted. `bench/promises`, the simulator, its scorer and the second generator are untouched. No test's limit was eased.

## Changed inputs or expectations

The old forms of the first four were run on the new code.

| Test | Change | Verdict |
|---|---|---|
| `locate/test_surges.py`, stated odds | Rain gains a second world, and the guard of over 3 foretold ghosts is on the two together. | As strict. The old form fails only that guard on its sample, with 2.87. The bound on ghosts still holds for the old world alone, and now for the new one and both. |
| `site/test_wrong_map.py` | The last state is judged at the recording's end, and for every region. | As strict. The old form passes too, but judged one region at whatever time the replay stopped. |
| `calibrate/test_clock_steps.py`, a backlog that spans a step | The reports are read with the ids that the calibrator was given. | Follows from clocks' runs being told apart by id. With the stale ids the step of -3,600 s reads 53%. The limits are the same. |
| `cluster/test_withdrawals.py`, no sender beside an old node | The old node beats from the start. | Intended. The old form fails: an old node that first appears on an upgraded site is now [locked out](guarded-records.md). The assertion is the same. |
| `cluster/test_service.py`, a flooding array | The second 10,000 reports are new, not repeats. | Intended, as repeats are free. But it takes 20,000 through a burst of 10,000, and the limit had been reworded to allow that. The limit is back, and [now holds](bugs/burst-is-larger-than-stated.md). |
| `cluster/test_recovery.py`, a revoked token after a restore | Deleted. | Covered through the commands, in `test_restoring.py` and `test_backups.py`. |
| `web/test_map_page_edges.py`, a note | The note's own mark is `seen`. | [Intended](bugs/note-files-a-verdict.md). It now also asserts that the verdict stays `confirmed`. |
| `web/test_feed_filters.py`, `test_feed_stream.py` | A `delayed` line brings its region's box. | Intended. Both outcomes are still asserted. |
| `connectors/test_uplinks.py`, uplinks come again | The disk is full too. | Needed to reach the broker's resend, now that held uplinks are on disk. Same 1,200 uplinks and assertions. |
| `cluster/test_released_site.py` | Gains 0.4.0 and its backup, which lacks the last report. | The old cases are as they were. |
| `store/test_archive.py`, `test_ledger.py` | The unknown format is 3. | Format 2 now exists. |
| `calibrate/test_founding.py`, birdsong | Says `strict=False`. | It was so by default, and the limit is the same. It has since been made strict: see below. |

## Stricter

- `calibrate/`: `test_checker.py` (the stretch) and `test_hard_ground.py` (the young slope) are no longer expected to fail. `test_aligner.py`
  has ten cases for three. `test_refine.py` gains an absolute bound.
- `cli/test_survey.py`, `cluster/test_backups.py`, `test_historian.py`, `test_voter.py`, `site/test_warm.py`, `store/test_ledger.py` and
  `web/test_api.py` gain cases or assertions.
- The stand-in for EarthRanger changes an edited event's state, and a proxy's errors are HTML.

## No change in what is checked

The rest follow a renamed or moved function or a new argument, move shared code, or copy a stand-in's dictionary before reading it.

## Later changes

A second independent check, by another model, read the changes made after the first. It did not run the old forms.

| Test | Change | Verdict |
|---|---|---|
| `calibrate/test_checker.py`, a ridge | Six draws for one. The checker must notice the ridge in any of them, and no longer in the first. | The promise is stricter: no fault in six draws, the old one among them. The guard that the case is reached is looser, but still cannot pass idly. The old form fails only that guard. |
| `calibrate/test_founding.py`, birdsong | A strict expected failure, on three seeds and within 300 s. | Asks more. The floor of 38 arrays is the same. |
| `calibrate/test_changes.py` | The moved array also lists a step. | Right, as it is given another's clock. The step's size is asserted. |
| `cluster/test_intake.py`, `test_service.py`, floods and resends | They stop at the burst. | The old forms asserted [the bug](bugs/burst-is-larger-than-stated.md). The upper bound is tighter, and the resend has the same 17 tries. |
| `cluster/test_recovery.py`, `test_restoring.py`, `test_service.py` | Given `trust_clock`. | Their histories are ahead of the clock, which is now refused. The assertions are the same, and `test_other_machines.py` tests the refusal. |
| `cluster/test_other_machines.py`, counters | Given `heard_s`. | It is the state that a real second run has. The assertions are the same. A first run within milliseconds of the other history's service is no longer tried. |
| `connectors/test_outbox.py`, `web/test_restated_history.py` | Failed alerts stay owed, and an old incident is corrected too. | The old forms asserted [the bug](bugs/r8-alerts-that-never-arrive.md). |
| `site/test_any_order.py` | Seeds 0 to 7, 12, 213 and 217, for 0, 3 and 31. A restart rereads as a node does. | Stricter, with the same checks. Seed 31, which was expected to fail, is no longer run. |
| `connectors/test_rangers_work_stands.py`, a correction through a takeover | A new sound makes it news, and a revision does not. | The old form asserted [the bug](bugs/withdrawal-undoes-rangers-work.md). Both are checked. |
| An outside script, a revoked token's export | Accepts a reset connection. | As strict. It still searches all that it read for later shots, and a reset is how the download is ended. |

`cluster/test_stalls.py`, `calibrate/test_coarse_times.py`, `site/test_warm.py` and `store/test_archive.py` are stricter. Several tests are no
longer expected to fail. The rest follow a new argument or module.

## The last changes

A third independent check, by another model, read the changes from 3c64bd5 to f84cc2a. It ran neither the old forms nor the new. No limit or seed was eased.
Three expected failures were closed by a fix together with a different test, and their old forms are not met. They come first.

| Test | Change | Verdict |
|---|---|---|
| `cluster/test_intake.py`, 40,000 arrays | Removed, for `test_overload.py`. | Not the same check. The old one wanted a refusal by count, an [option that lost](bugs/r57-overload-collapses-the-site.md). The new ones slow the nodes and want the excess refused, and what is left is a strict expected failure. No test in its place sends 40,000 arrays. |
| `site/test_chair.py`, an unreachable crew | Its links are cut, where its cores were paused. A paused crew must now keep its part. | The fault is changed, to the one that the name and [the bug](bugs/r54-crew-cut-off-from-the-leader.md) describe. The 5 s are the same, and it also checks the return and the results. A crew whose cores are both stuck is still not replaced that soon. |
| `cluster/test_other_machines.py`, a restored broker | The node must refuse to start, where `init` had to keep the broker. | Asks for less: the copy still drops the broker. But no node then runs without it, so it costs time and no uplink. Both ways out are checked. |
| `cluster/test_forks.py`, naming a worker | The worker is compared with the best log, and no longer with an archive. | As strict. It is tried level with the log and one past it. The old case, a worker ahead of only the archive, is no longer named, since the log has those records. |
| `cluster/test_lineage.py`, limits | The helper dates the limit. The expected failure passes. | The cases and assertions are the same. Limits with no date, as 0.4.0 stored them, are no longer what these tests set. |
| `connectors/test_rangers_work_stands.py`, a takeover | A revision is no news, and a new sound is. | As strict, as in the table above. |
| `calibrate/test_lone_sounds.py`, a queued sound | The old case passes, and two at 790 s are added, one as an expected failure. | Stricter: five reports must also be dated rightly, so withholding all does not pass. |
| `calibrate/test_links.py`, a silence | Also 30 days. | Stricter. The case of two days has the same seed, hourly heartbeats and limits. |
| `web/test_feed_stream.py`, a client that is behind | It must catch up in under six reads, where it had to gain. | Stricter, with the same 500 and 300 lines. Every line is checked. |
| `site/test_any_order.py`, `cluster/test_etcd_damage.py` | More seeds, and one more damage. | Stricter. Seeds 129 and 305 are new expected failures. |

These lost their mark as expected failures, with their bodies unchanged: a damaged block in `cluster/test_archive_faults.py`, an altered report in `cluster/test_copies.py`,
a high index in `cluster/test_etcd_damage.py`, a slower backhaul in `calibrate/test_lone_sounds.py`, and
`site/test_rifles_after_a_power_cut.py`. The rest follow a new argument or return value.

Three fixes were undone after that check, and nobody independent has read these changes. `cluster/test_unlearning.py` lost its three tests of withheld places, and
`site/test_rifles_after_a_power_cut.py` and the slower backhaul of `calibrate/test_lone_sounds.py` are expected to fail again, as they were before those fixes.
One case of `calibrate/test_site_time.py`, which came with the undone rule, is expected to fail too.

`restore` now [needs `--real` or `--trial`](bugs/trial-steals-real-uplinks.md) for a backup with a broker or tools. Five such calls in `cluster/test_backups.py` and four in
`cluster/test_other_machines.py` gained `--real`. One of those looks for "take the uplinks of forest", since the advice "For a trial" is gone. The test that was expected
to fail now checks the refusal, and then gives `--trial`. Nobody independent has read these changes.
