# Existing tests that were changed for the speed of large sites

An independent check (by a model) that wrote none of these changes read every line that they took out of a test, a test's support file or a scorer. Where the table says that a break was noticed, the check broke the product on purpose and ran the test. Files that only gained tests are not listed.

| Test | The change | What the check found |
|---|---|---|
| `test_seats`, a starved holder | Its node's standby must be unready, where it had to be cold. | It asks for less, since standbys now [stay warm for 5 s](standbys-when-needed.md) on purpose. A new test asks that they go cold after that. A break of either rule was noticed. |
| `support/web/scripted`, a node that lags | It sets a second flag by hand, which now turns gateways away. | It was weaker, since no test asked that a node that lags has that flag. `test_lag` now does. |
| `test_full_queue_after_a_power_cut`, twenty at a time | The open bug gave way to a test with a real broker, in `test_other_brokers`. The queue holds 200, where it held 1,000. | The old test wanted a verdict before any message could show the queue's end. The new one is as strict, and has a control. It also passed once with 1,000. |
| `test_idle_processors` | The open bug became a passing test, which also gives the machine's idle time. | It is stricter. It asks for an exact number of processors, and for no loan on a full machine. |
| `test_grouping`, an old line that is read again | It asks through the arbiter. | It is as strict. A break was noticed. |
| `site/test_placing`, its helper | It also waits until the nodes have acted on a placing. | It is as strict, with the same twelve looks. The old helper stopped in the middle of a move. |
| `test_few_nodes` | It first runs for 3 s of virtual time. | The assertions are the same. A node now leaves a district to one that is still starting, and `test_districts_after_a_power_cut` shows that this wait ends. |
| `test_spare_cores`, a second core's loading; `test_balancing`, cores loaded before the first cut | They were deleted. | They went with their code, since cores are now [forked](one-loaded-process.md). |
| `test_gateways_and_batteries` | It no longer asks that a calibrator's roster has gateways. | That went with its code. Only the planner reads them for calibration, and from the site's roster. |
| `test_cache`, an array's ring | It moved to `test_room`. | It is stricter, with both timelines and three arrays. |
| `test_warm` | It covers a core's other kernels too, but for two. | It is stricter. Neither was covered before, and only kernels call them. |
| `test_kinds`, `test_uplink_copies`, `test_changed_ties`, `test_ties_among_false_names` | Open bugs lost their marks, and most gained cases. | Each old case has its old input, and its old assertion or a stricter one. `test_kinds` has a new open case. |
| `bench/promises`, faults of helpers; `test_district_processes`, `test_stored_backups`, `test_front_handover` | They find processes below the fork server, or by their new titles. | They are as strict. Every helper has that title, so no fault has lost its target. |
| `bench/park` | It also counts stored reports that nobody sent. | It is stricter. Lost and doubled reports are counted as before. |
| `test_up`, a damaged archive | It overwrites only files. | It is as strict. The old loop would have raised an error at a folder. |
| `test_history_by_ground`, `test_epochs`, `test_lost_sounds`, `test_other_machines`, `test_lag`, `test_layers`, `test_fuse`, `test_cracks`, `test_simd`, `support/site/arbiter`, `support/site/racing` | Only names, stubs and set-up changed. | They are as strict. |
| `test_one_command`, a replaced history | It failed once by a [race](bugs/unarchived-history-passes-for-a-trial.md), and gained a case that forces it. | The product was mended, and the old case is unchanged. The new one passed in 83 s. Without the fix it was still waiting when the check stopped it at 150 s. |
