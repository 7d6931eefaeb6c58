# Journal

The [README](../README.md#known-issues) and [Limits](../docs/limits.md) say which bugs are open.

## Design decisions

- [Measuring a bend from the residuals](a-bend-from-residuals.md)
- [A cold start by districts on a third of a core](a-cheap-cold-start.md)
- [A province's cold start on full machines](a-cold-start-on-full-machines.md)
- [A delay for each link](a-delay-for-each-link.md)
- [A map that checks itself](a-map-that-checks-itself.md)
- [A margin for a hinge](a-margin-for-a-hinge.md)
- [A second map: what may end a frame](a-second-map.md)
- [The cost of a settled calibrator](a-settled-calibrator.md)
- [A district that shifts among detectors that are often dead](a-shift-among-deaf-detectors.md)
- [A sleeping calibrator](a-sleeping-calibrator.md)
- [A district's slight step shows only at its edge](a-step-that-shows-at-its-edge.md)
- [Ages that nothing has checked](ages-that-nothing-has-checked.md)
- [An idle site, and the price of an entry](an-idle-site.md)
- [One arbiter that knows events by their reports](arbiter-and-backfill.md)
- [The archive: 19 bytes a report, and a year that costs nothing at start-up](archive.md)
- [An array's gateway, battery and state, and how long an operator waits for them](arrays-for-operators.md)
- [Grouping reports as they come](association.md)
- [Further attempts on faults of the map, none of which was kept](attempts-on-large-and-wrong-maps.md)
- [Audit: the code against its sources](audit.md)
- [Planning parts, and placing seats](balancing.md)
- [Batching: the log's cost is its number of entries](batching.md)
- [The binary report](binary-report.md)
- [Existing tests that were changed for 0.6.0](changed-tests-0.6.0.md)
- [Existing tests that were changed for the estimator and the faster data plane](changed-tests-0.8.0.md)
- [Existing tests that were changed for 0.5.0](changed-tests.md)
- [Remembering changes, and two devices with one name](changes-and-namesakes.md)
- [Cheap requests](cheap-requests.md)
- [Checking indexes in compiled code](checking-indexes.md)
- [Churn: noticing a change, and relearning](churn.md)
- [Clocks that step together](clock-steps.md)
- [When every clock is lost: what a receipt is worth](clocks-by-receipt.md)
- [A cold start among birds, saws and strangers](cold-start-in-clutter.md)
- [The cold start](cold-start.md)
- [The core of one part](cores-of-parts.md)
- [What the fixes of 0.7.0 cost](cost-of-the-fixes.md)
- [What the fixes of 0.5.0 cost](costs-of-0.5.0.md)
- [The calibration's uncertainty, without a dense inverse](covariance.md)
- [Covering what a young map from ties has not tested](covering-the-untested.md)
- [Finding a crack in the map](cracks.md)
- [Sound that comes from the crest](crests.md)
- [Locating on other machines](crews.md)
- [Ghosts in camps and among saws](crowds-and-vague-runs.md)
- [Cutting a site into districts with no geography](cutting-districts.md)
- [How long to wait after the third report](deciding-sooner.md)
- [Delivering alerts, and holding uplinks](delivery.md)
- [From audio to reports](detector.md)
- [Noticing that replicas differ](digests-of-verdicts.md)
- [Running districts on the nodes](districts-on-nodes.md)
- [Calibrating by district, and stitching maps and time](districts.md)
- [Locating by a draft while the first map waits](drafts.md)
- [Figures of earlier releases](earlier-figures.md)
- [Ellipses that hold](ellipses.md)
- [Ended placements, and the ties that belong to them](ended-placements.md)
- [Storing and reading calibration by district](epochs-by-district.md)
- [Where an untied fix's error and area come from](error-account.md)
- [Errors that a whole map from ties shares](errors-a-whole-map-shares.md)
- [The estimator among overlapping sounds, on real shots, and on large sites](estimator-cost-and-crowds.md)
- [Evidence: what the map rests on, and how it lasts](evidence-and-silence.md)
- [Saying `healthy` and `calibrated` only on evidence](evidence-for-states.md)
- [Evidence that can be checked without the site](evidence.md)
- [Fanning the feed out](fan-out.md)
- [An independent check of the promises](fault-check.md)
- [The first start, and compiling only what has changed](first-start.md)
- [Honest ellipses on a slow, growing map](frontier-ellipses.md)
- [Growing the map: from linked fragments to one frame](growing-the-map.md)
- [Guarded records: tokens and repeats are judged in the ledger](guarded-records.md)
- [Holding uplinks on the node's disk](held-uplinks.md)
- [Hills where no array stands](hills.md)
- [Joining two parts across a thin strip](joining-across-a-strip.md)
- [The ladder of sizes](ladder.md)
- [Running saws and engines](lasting-sources.md)
- [Writes that land late](late-writes.md)
- [What a map from ties may learn, and how it takes that back](learning-from-chance.md)
- [A slower link, or a step of the clocks?](link-or-clock.md)
- [The screen, as products of signatures](link-screen.md)
- [Linking a district once](linking-once.md)
- [The locator's speed](locator-speed.md)
- [What tells the time in a quiet forest](lone-sounds.md)
- [The main job, its target, and the baseline](main-job.md)
- [Many writers of one feed](many-writers.md)
- [The map page](map.md)
- [Marking the lines that may be wrong](marking-what-may-be-wrong.md)
- [Marks and ties that cannot be lost, and a page that does not flatter](marks-and-ties.md)
- [Matching arrays with ties](matching-arrays-with-ties.md)
- [Mountains, slopes, warm boxes and mirrors](mountains.md)
- [MQTT on a large site](mqtt-at-scale.md)
- [Event names, and sounds that overlap](names-and-overlaps.md)
- [Letting the checker's odds widen ellipses](odds-that-widen-ellipses.md)
- [One command for a lost voter, and reports that come back](one-command.md)
- [What one disk can promise, and what it cannot](one-disk.md)
- [One estimator for the map from ties](one-estimator.md)
- [One filter for a slow site's clocks and air](one-filter-for-a-slow-site.md)
- [One frame through a busy spell](one-frame.md)
- [One gate for an array](one-gate.md)
- [One log, and a ledger that decides](one-log.md)
- [One measurement model, and flat arrays](one-measurement-model.md)
- [One owner of the working map, and one model of a clock](one-owner-of-the-working-map.md)
- [One source, one incident](one-source-one-incident.md)
- [Live sounds first, on full machines](order-of-priority.md)
- [Brokers other than mosquitto](other-brokers.md)
- [Where we had fitted our generators, and not physics](other-physics.md)
- [Telling an outage from a quiet forest](outage-or-silence.md)
- [Coming back from a stall](overload.md)
- [Packed lines](packed-lines.md)
- [Packed reports, applied by compiled code](packed-reports.md)
- [The park on eight machines](park-on-eight-machines.md)
- [Spreading the locating](parts.md)
- [Pages that agree with one another](pinned-pages.md)
- [Planning a site from its boundary](planning.md)
- [Parts of a site that stayed out of use](pockets-and-false-overlaps.md)
- [Weeks of a quiet forest with over 5% misses](quiet-misses.md)
- [Making quiet time cheap](quiet-time.md)
- [Two real data sets](real-recordings.md)
- [Rejoining: a member never votes from a disk that may be old](rejoining.md)
- [What is owed a second look, and how the past is solved](reports-owed.md)
- [Making every resend progress](resends.md)
- [Making and scoring the reserve in parts](reserve.md)
- [A cold start that survives the calibrator's restarts](restarts-in-a-cold-start.md)
- [History by the best ties now known](restating.md)
- [Retention](retention.md)
- [Detectors that report a sound twice](retriggers.md)
- [Rifles: cracks, and what a first line may claim](rifles.md)
- [Small steps and wander: a race of filters](rival-clocks.md)
- [Less work for routine sounds, and vectors for the search](routine-sounds.md)
- [From 800 arrays to 20,000](scale.md)
- [Scoring from the truth alone](scoring.md)
- [Seats for parts and districts](seats.md)
- [Real forests in the second generator](second-generator.md)
- [The archive as segments](segments.md)
- [Sets of ties that many crews edit](sets-of-ties.md)
- [Telling of a shot that nothing can locate](shots-with-no-position.md)
- [A simulator that the estimator cannot flatter](simulator.md)
- [Aircraft and lightning: the last stray lines](sky.md)
- [Nobody waits for a slow machine](slow-machines.md)
- [Slumps, and faults that are slight but do harm](slumps-and-slight-faults.md)
- [Whether a site's memory levels off](soak.md)
- [Solving the stretch round a step again](solving-a-stretch-again.md)
- [What the calibrator spends, and how a long solve stopped holding it up](solving-less.md)
- [The ellipses of birds' songs](songs.md)
- [Standbys: a majority stays hot](standbys.md)
- [Starting a busy site from its fixes, and handing the map back](starting-a-busy-site-from-fixes.md)
- [Starting from a survey, and real shots through the front door](starting-from-a-survey.md)
- [Locating a quiet forest's first shot from phone fixes](starting-from-phone-fixes.md)
- [Steps between districts](steps-between-districts.md)
- [Finding a step of some clocks by its twin sounds](steps-found-by-twins.md)
- [Splitting a solve into regions, and stitching them](stitching.md)
- [The store: one log of opaque records, on etcd](store.md)
- [Stragglers: a second look that costs little](stragglers.md)
- [Sweeping the past once](sweeping-the-past-once.md)
- [Alerts to real TAK servers](tak-servers.md)
- [Takeover: a hot standby, and a claim that a late heartbeat voids](takeover.md)
- [Taking a silent replica's vote](taking-a-silent-vote.md)
- [Telling a gun from a crow](telling-a-gun-from-a-crow.md)
- [Waking a ranger, and telling of problems](telling-people.md)
- [What a report costs, against the roofline](the-cost-of-a-report.md)
- [The last account: a line for whatever four arrays heard](the-last-account.md)
- [The log on twenty nodes](the-log-on-twenty-nodes.md)
- [The real Earth](the-real-earth.md)
- [The service's share of the wait](the-wait.md)
- [Thunder: a front that a bang must beat](thunder.md)
- [Tied ellipses: too large on gentle ground, and one site that misses](tied-ellipses.md)
- [Time as an interval](time-as-an-interval.md)
- [Timeouts that follow what is measured](timeouts.md)
- [What a token can learn, forge and fill](tokens-and-leaks.md)
- [Times whose seconds and fractions roll over apart](torn-times.md)
- [Trusting ties only as far as they were checked](trusting-ties.md)
- [A location from two reports](two-reports.md)
- [Ties in one plane, and the width of tied ellipses in hills](two-slopes.md)
- [The two steps, the refinement, and what biased them](two-step-calibration.md)
- [The cold start where traffic is uneven](uneven-traffic.md)
- [Lags that leave no trace](unseen-lags.md)
- [The scale that sound cannot check](unseen-scale.md)
- [Vehicles' ellipses, and saws that start beside another](vehicles-and-neighbouring-saws.md)
- [Warm standbys, and where a part's time goes](warm-standbys.md)
- [Odds that follow the weather](weather.md)
- [What a core pays](what-a-core-pays.md)
- [What a node pays](what-a-node-pays.md)
- [Weighing what a reboot did](what-a-reboot-did.md)
- [What a restore keeps for radios and for rangers' tools](what-a-restore-keeps-for-others.md)
- [Recording what each tool was told](what-a-tool-was-told.md)
- [Saying what else a line may be](what-else-a-line-may-be.md)
- [What reaches a phone](what-reaches-a-phone.md)
- [Where a province's time goes](where-the-time-goes.md)
- [A history is copied or replaced whole](whole-histories.md)
- [Ellipses where sounds crowd](worst-area.md)
- [The write path on small machines](write-path.md)
- [What a young map from ties may claim](young-maps.md)

## Work that was not shipped

- [Sounds on a border](not-shipped/borders.md)
- [Cells](not-shipped/cells.md)
- [One feed from many cells](not-shipped/cuts.md)
- [History across cells](not-shipped/history-across-cells.md)
- [Homes: where a report is stored, and how cells are made](not-shipped/homes.md)
- [The locator's speed on a large site](not-shipped/locator-speed.md)
- [One writer, one commit](not-shipped/one-writer.md)
- [Replacing replicas with no operator](not-shipped/replacing-replicas.md)
- [Replicas that had forgotten their replacement served an old history](not-shipped/replicas-that-forgot-their-replacement.md)
- [Making and scoring the reserve in parts](not-shipped/reserve.md)
- [A part that cannot keep up sheds its busiest ground](not-shipped/shedding.md)
- [The slowest commands](not-shipped/slow-commands.md)
- [One map from cells that calibrate apart](not-shipped/stitching-cells.md)
- [What a node's own process costs](not-shipped/the-nodes-loop.md)
- [Covering uneven lags from the first shot](not-shipped/wide-first-lags.md)

## Bugs

- [On five replicas, a disk from a moment with three voters could be elected by one other](bugs/a-disk-that-counts-three-voters.md)
- [A restore that never went into service rolled the site back later](bugs/abandoned-restore-rolls-site-back.md)
- [An array that reports only noise gets a place](bugs/noise-is-placed.md)
- [After a kind was added to a table, new ties sent that kind's history](bugs/added-kind-sends-history.md)
- [Ages were lost on reports that were stored after a live one](bugs/ages-behind-a-live-report.md)
- [A second shot's alert had the opening's revision](bugs/alert-revision-repeats.md)
- [A report that a token altered and brought first displaced the true one](bugs/altered-report-displaces-true-one.md)
- [Each replica of an idle site wrote 24 to 33 GB a day](bugs/an-idle-site-wore-its-disks.md)
- [A stopped replica's log was taken for damaged just after a restart](bugs/announcement-spoils-stopped-log.md)
- [Bursts of automatic fire got no position on a new site](bugs/automatic-fire-drowns-itself.md)
- [The backfill met a damaged block and told no one](bugs/backfill-keeps-damage-to-itself.md)
- [Each job of the backfill left a connection to the archive open](bugs/backfill-leaves-connections-open.md)
- [The backfill published a line in a frame that had been merged away](bugs/backfill-publishes-dead-frame.md)
- [The backfill read a whole year again after every epoch](bugs/backfill-rereads-the-year.md)
- [Shots that rebooted arrays delivered late kept the time of their delivery](bugs/backlog-after-reboot-gets-wrong-times.md)
- [A backlog of several arrays was sent again for ever, also as uplinks](bugs/backlog-never-drains.md)
- [The backlog of a boot inside an outage was never located](bugs/backlog-of-past-boot-lost.md)
- [A backlog from clocks that start at 1970 was never located](bugs/backlog-of-unset-clocks-lost.md)
- [A shot in a backlog was merged into a later sound](bugs/backlog-passes-for-a-late-copy.md)
- [Resending a backlog after 429 kept its arrays over their limit](bugs/backlog-resends-never-end.md)
- [While the log was slow, a backlog got live batches refused](bugs/backlog-shuts-out-live.md)
- [After a reboot, a backlog waited for some other sound](bugs/backlog-waits-after-reboot.md)
- [A backup took a history that had been replaced](bugs/backup-copies-replaced-history.md)
- [A backup of a ready node lacked acknowledged reports](bugs/backup-misses-acknowledged.md)
- [A backup of the folder above a replica's data passed for whole](bugs/backup-of-data-folder-is-stale.md)
- [A backup of a stopped replica was stale](bugs/backup-of-stopped-replica-is-stale.md)
- [A backup left out uplinks that had been confirmed](bugs/backup-omits-confirmed-uplinks.md)
- [`backup` gave a false reason for refusing an older node](bugs/backup-refuses-old-node.md)
- [A backup made a starting node exit](bugs/backup-stops-starting-node.md)
- [An uplink that sent batches passed for a step](bugs/batched-uplink-passes-for-step.md)
- [A `bbox` search dropped a sound whose frame had strayed and come back](bugs/bbox-drops-sound-of-strayed-frame.md)
- [A bend of the map was taken for an array's turn](bugs/bend-taken-for-a-turn.md)
- [A bent first map swung its neighbour by a kilometre (rarer now, but open)](bugs/bent-map-swings-its-neighbour.md)
- [The waiting replicas named the best replica's archive, though a worker had a later one](bugs/best-archive-ignores-workers.md)
- [A second look made a lasting source of several birds](bugs/birds-make-a-vague-run.md)
- [Arrays that count each wake as a boot never calibrated](bugs/boot-rises-at-every-wake.md)
- [A KMZ's linked layers were dropped, and valid XML was refused](bugs/boundaries-that-google-earth-opens.md)
- [A step that broke the heartbeats' period passed for a slow link](bugs/broken-beat-passes-for-kept.md)
- [A node that returned to a broker's backlog never stored an uplink again](bugs/broker-backlog-never-read.md)
- [One array got 20,000 reports through a stated burst of 10,000](bugs/burst-is-larger-than-stated.md)
- [A busy tied site passed for a storm](bugs/busy-site-passes-for-a-storm.md)
- [After a busy spell, a shot that could not be located got no line at all](bugs/busy-spell-hides-bursts.md)
- [A quick tap missed a button of the operator's panel](bugs/button-moves-as-panel-fills.md)
- [Cached code named a class that had been renamed](bugs/cache-names-a-renamed-class.md)
- [A takeover or a withdrawal stopped calibration for up to a minute](bugs/calibrator-takeover-stalls-repairs.md)
- [Cancelling a withdrawal of old reports brought back only some shots](bugs/cancel-loses-old-sounds.md)
- [Cancelling a withdrawal did not bring back the places that it took](bugs/cancelled-withdrawal-loses-map.md)
- [A cancelled withdrawal made the next one retract good shots](bugs/cancelled-withdrawal-still-bites.md)
- [Arrays that were carried off and rebooted put shots at their old site](bugs/carried-off-and-rebooted.md)
- [A feed that was catching up was never told of a new mark](bugs/catching-up-feed-misses-marks.md)
- [A chain of backups in which a name recurred could not be restored](bugs/chain-of-backups-cannot-be-restored.md)
- [On a new site, saws, thunder, rain and birds were published as bangs](bugs/chance-bangs-on-vague-clocks.md)
- [On busy ground, chance pairs of reports were learned as retriggers](bugs/chance-chains-taken-for-retriggers.md)
- [One report each of three shots makes a line (partly open)](bugs/chance-triples.md)
- [During an upgrade a change could be left without its author or receipt](bugs/change-half-made-in-upgrade.md)
- [Moves got no second look once the numbers of changes had begun again](bugs/change-numbers-begin-again.md)
- [A thin chorus taught a new map false headings](bugs/chorus-teaches-headings.md)
- [A reader of a growing chunk got some lines twice](bugs/chunk-gives-lines-twice.md)
- [A node claimed a seat from a stale reading](bugs/claims-from-a-stale-reading.md)
- [Cleared ties left wrong positions in the tools](bugs/cleared-ties-stay-in-tools.md)
- [The Python client could miss lines just after its feed had opened](bugs/client-gap-before-its-first-cursor.md)
- [A map from sounds misdated held reports that stated their ages](bugs/clipped-ages-on-a-map-from-sounds.md)
- [After a step of 20 s nothing was located promptly for ten minutes](bugs/clock-step-stops-live-locating.md)
- [Other data after a closed WAV was heard as a sound](bugs/closed-wav-trailer-is-heard.md)
- [A first backlog from clocks that start at 1970 made no map](bugs/cold-backlog-of-unset-clocks-never-calibrates.md)
- [After a silent night the air was taken to be as well known as the evening before](bugs/cold-night-ellipses-miss.md)
- [A congested uplink misdated nearly every shot](bugs/congested-link-misdates-shots.md)
- [A core died of SIGSEGV, and so did its standby](bugs/core-segfault.md)
- [A server clock that was put forward left shots dated early for days](bugs/corrected-server-clock-not-followed.md)
- [A file with wrong signs replaced too many ties, or its correction too few](bugs/corrected-signs-replace-the-wrong-ties.md)
- [A map stayed where wrong ties had put it](bugs/corrected-ties-do-not-move-the-map.md)
- [A shot whose time was corrected kept the wrong one in rangers' tools](bugs/corrected-time-not-sent.md)
- [A correction made again the events that rangers had deleted, and replaced their titles](bugs/correction-undoes-rangers-work.md)
- [While a tool's queue was full, corrected ties reached none of its incidents](bugs/corrections-wait-behind-backlog.md)
- [Corrections and retractions waited for a lull](bugs/corrections-wait-for-a-lull.md)
- [The evidence page, `verify` and GPX left out a position's warning](bugs/court-file-omits-unconfirmed.md)
- [On vague clocks a rifle's cracks pulled its fix aside, or made a second event](bugs/cracks-on-vague-clocks.md)
- [A crag's echoes were published as a running saw](bugs/crag-published-as-a-saw.md)
- [A crew's route passed for a slip by two rows, and its swap was not mended](bugs/crews-route-passes-for-two-row-slip.md)
- [In a dense crowd, the checker withdrew a right map again and again](bugs/crowd-withdraws-a-right-map.md)
- [A crowded region was told of as one that hears nothing](bugs/crowded-passes-for-quiet.md)
- [The new column of a CSV export was not at the end](bugs/csv-column-is-not-at-the-end.md)
- [A cut export passed for whole by HTTP/1.0](bugs/cut-download-passes-for-whole.md)
- [The daily check stopped nodes for good](bugs/daily-check-stops-nodes.md)
- [One flipped bit in the archive's first page kept a replica out for good](bugs/damage-not-recognised.md)
- [With a damaged block on most replicas, the log was never trimmed](bugs/damaged-archives-stop-trimming.md)
- [One damaged old block ended a single node's backups](bugs/damaged-block-ends-backups.md)
- [A flipped bit in `uplinks.sqlite` stopped the node](bugs/damaged-hold-stops-node.md)
- [Damage to an index hid an event from searches until the daily check](bugs/damaged-index-hides-event.md)
- [Many dated ties that were worse than they claimed stalled the calibrator](bugs/dated-rough-ties-stall-calibrator.md)
- [A withdrawal retracted a real shot if the backfill's process had ever died](bugs/dead-backfill-loses-corrected-shot.md)
- [With a dead microphone, wrong directions had a high reliability](bugs/dead-microphone-gives-sure-wrong-bearings.md)
- [One tool's name that could not be looked up stopped the alerts to all](bugs/dead-name-server-stops-other-tools.md)
- [After a pause a node was deaf to its broker, and said that it was subscribed](bugs/deaf-to-broker-after-pause.md)
- [A second look merged the shots of a volley, on a quiet site with slow detectors](bugs/deaf-volley-is-merged.md)
- [A degraded region turned healthy at a takeover](bugs/degraded-region-healthy-at-takeover.md)
- [A `delayed` line stood for ever while any array was late](bugs/delayed-line-never-settled.md)
- [A restart forgot the `delayed` lines](bugs/delayed-never-resolved.md)
- [`--dir` lost to the variables](bugs/dir-option-loses-to-variables.md)
- [A False that the ranger had discarded landed later, and hid a confirmed shot](bugs/discarded-false-lands-later.md)
- [A discarded False still landed, if the Confirmed came just before the tap](bugs/discarded-false-passes-unseen-confirm.md)
- [Distant bangs or thunder made a quiet site throw its map away](bugs/distant-shots-unplace-the-site.md)
- [A district stopped on a busy machine, and mended no reboot during a solve](bugs/districts-starve-or-stall.md)
- [A dog that barked at a shot got it retracted, and kept a new site from learning](bugs/dog-retracts-a-shot.md)
- [A double tap marked a real gunshot false](bugs/double-tap-marks-false.md)
- [An array that may have moved kept its old ellipse](bugs/doubted-array-keeps-its-ellipse.md)
- [A spare with a trial restore took the site down](bugs/drill-on-spare-rolls-site-back.md)
- [After a drill, the real restore on the spare had no alerts or broker](bugs/drilled-spare-loses-broker-and-alerts.md)
- [A plan's walk crossed between two blocks on every lane](bugs/drops-zigzag-between-blocks.md)
- [After a power cut that cost one machine, a slow clock beat the right one](bugs/early-clock-wins-after-power-cut.md)
- [A proxy's 404 passed for a finished retraction](bugs/earthranger-404-drops-retraction.md)
- [EarthRanger kept a time that had been corrected](bugs/earthranger-keeps-wrong-time.md)
- [An update changed an EarthRanger event's state](bugs/earthranger-update-changes-state.md)
- [Echoes drew one shot of a volley 100 m from the others](bugs/echoes-draw-a-shot-away.md)
- [Among walls, real onsets were taken for retriggers](bugs/echoes-taken-for-retriggers.md)
- [Edits of the ties took away more than was meant, or refused the right tie (fixed)](bugs/edits-of-ties-took-too-much.md)
- [Ellipses missed where sounds crowd, and the average hid it](bugs/ellipses-miss-in-crowds.md)
- [A motorbike that detectors call a saw brings a false alert (open)](bugs/engine-passes-for-a-saw.md)
- [In an upgrade from 0.4.0, one epoch had two contents](bugs/epoch-differs-by-release.md)
- [The key that signs evidence could not be replaced](bugs/evidence-key-cannot-be-replaced.md)
- [An export had more incidents than the page](bugs/export-differs-from-page.md)
- [The export of a running saw had no verdict or note](bugs/export-drops-verdict.md)
- [`export` gave up on a search that took over 5 s](bugs/export-gives-up-on-long-search.md)
- [`export` could replace a good file with part of one](bugs/export-replaces-good-file.md)
- [A slow answer left an EarthRanger event active](bugs/failed-update-leaves-event-active.md)
- [A stall of the log could leave the leader stuck for good](bugs/failure-swallows-a-cancellation.md)
- [A faint saw over flat arrays was never located](bugs/faint-saw-learned-as-clutter.md)
- [A faint shot was merged into a louder one nearby](bugs/faint-shot-merged-into-loud-one.md)
- [Faint sounds took healthy arrays out of use](bugs/faint-sounds-unplace-sound-arrays.md)
- [A False covered a shot that had reached the page but was not drawn yet](bugs/false-covers-undrawn-shot.md)
- [A false mark hid a shot that the ranger had never seen](bugs/false-mark-hides-unseen-shot.md)
- [A False on a withdrawn incident hid the shot that revived it](bugs/false-on-withdrawn-hides-new-shot.md)
- [A restarted calibrator listed reboots that never happened](bugs/false-reboots-after-restart.md)
- [A new array was recorded as turned, though nobody had touched it](bugs/false-turn-of-a-new-array.md)
- [A lag that grew across the site shifted its shots (fixed but for the first)](bugs/far-radios-shift-first-shots.md)
- [One tie at 0,0 crashed a surveyed site's calibrator for good](bugs/far-tie-crashes-survey.md)
- [A withdrawal until the year 9999 crashed `withdraw` for good](bugs/far-until-breaks-withdraw.md)
- [A backup from a machine with a fast clock could not be restored](bugs/fast-clock-backup-never-restores.md)
- [Clocks that all run 0.5% fast locate almost nothing on a quiet site](bugs/fast-sample-clock-loses-shots.md)
- [A faulty hint, or firmware's way of printing, lost the whole report unseen](bugs/faulty-hint-loses-report.md)
- [Corrected ties that moved four arrays or fewer were not sent to rangers' tools](bugs/few-corrected-ties-not-sent.md)
- [Four arrays that moved together widened every ellipse of a site](bugs/few-moved-arrays-blur-the-site.md)
- [Two or three new ties that shared a blunder outvoted eight right ones](bugs/few-new-ties-outvote-many.md)
- [A filtered feed missed the retraction of a line that it was sent](bugs/filter-hides-retraction.md)
- [A filtered feed could hold up its node for 3 s](bugs/filtered-feed-waits-for-a-segment.md)
- [One heartbeat from an unset clock hid an outage](bugs/first-heartbeat-at-1970-hides-outage.md)
- [A district's first map was shown while it was still bent](bugs/first-map-shown-while-bent.md)
- [After weeks of silence a shot was published twice, or not at all](bugs/first-shot-after-silent-weeks-doubled.md)
- [A new site's first shower made a ghost](bugs/first-shower-makes-a-ghost.md)
- [A misplaced first volley taught false lags](bugs/first-volley-teaches-false-lags.md)
- [Five of 240 worlds break a target that release 0.4.0 met (open)](bugs/five-worlds-worse-than-0.4.0.md)
- [A fix taken before a moved array's first report untied its site](bugs/fix-before-first-report-goes-to-old-place.md)
- [Flat arrays' first shots passed for thunder](bugs/flat-arrays-first-shots-pass-for-sky.md)
- [The message about a flood never ended](bugs/flood-notices-never-end.md)
- [Voters that the settings no longer listed went unnoticed](bugs/forgotten-voter-hides-lost-redundancy.md)
- [Restoring a later backup over a served restore of an earlier one dropped its ties and limits](bugs/forked-histories-drop-ties-and-limits.md)
- [Former replicas' logs made a stopped site's backup pass for whole](bugs/former-replicas-vouch-for-backup.md)
- [After a restart, a new frame got the name of a former one](bugs/frame-name-reused-after-restart.md)
- [Clocks that were sought in a newly linked frame were not numbers](bugs/fresh-frame-gives-nan-clocks.md)
- [A failed sync stopped a single node, which asked for a restore](bugs/full-disk-at-sync-taken-for-damage.md)
- [A stopped node on a full or read-only disk could not be backed up](bugs/full-disk-blocks-backup.md)
- [A full disk gave a traceback and left part of a file](bugs/full-disk-in-backup-or-restore.md)
- [After its disk had been full, a replica looked well but had no vote](bugs/full-disk-silent-loss-of-vote.md)
- [A restore took a replica with a full disk for one with no history](bugs/full-replica-not-heeded.md)
- [Ellipses of a quiet site missed throughout a gale](bugs/gale-over-a-quiet-site.md)
- [Drizzle and several saws make ghosts on a new quiet site](bugs/ghosts-in-drizzle-and-among-saws.md)
- [One world of islands has too many ghosts (open)](bugs/ghosts-on-islands.md)
- [GPX was refused once a tied site's arrays were retired](bugs/gpx-refused-after-retirement.md)
- [Gateways that fell ever further behind cost their arrays their clocks](bugs/growing-backlog-passes-for-steps.md)
- [After a restart, a tool for gunshots alone was sent a retraction of a live saw](bugs/gunshot-table-retracts-live-saw.md)
- [A survey with half its names slipped a row put sounds hundreds of metres out](bugs/half-slipped-survey-guesses.md)
- [A restore on a replica that had missed the last ties dropped that set](bugs/heeding-drops-tie-set.md)
- [An uplink that was answered 202 rested on one disk](bugs/held-uplink-on-one-disk.md)
- [An uplink that had been answered 202 was dropped if it proved to be past its quota](bugs/held-uplink-past-its-quota.md)
- [A node threw away the uplinks that it held when it caught up](bugs/held-uplinks-dropped-on-catch-up.md)
- [Uplinks that waited through a node's restart lost their ages](bugs/held-uplinks-lose-their-ages.md)
- [Hemisphere letters in columns of their own were dropped](bugs/hemisphere-column-is-ignored.md)
- [On a hillside, most ellipses of a map from ties missed](bugs/hillside-ellipses-miss.md)
- [Shots from a hillside were taken for an aircraft](bugs/hillside-shots-taken-for-aircraft.md)
- [After most replicas were lost, the hint named a command that refused](bugs/hint-names-a-refused-command.md)
- [Two nodes that held one uplink of a revoked token made two withdrawals](bugs/holders-race-over-a-withdrawal.md)
- [With no fixes, 13 test sounds a km² calibrate under 90% of the arrays (explained, and open)](bugs/horn-walk-falls-short.md)
- [Over HTTPS, a slow client's download was cut short](bugs/https-cuts-slow-answers.md)
- [A leader whose core alone hung held the feed for 2.4 s](bugs/hung-core-stalls-feed.md)
- [The page kept a sound that had left its incident](bugs/incident-cursor-falls.md)
- [An incident stayed a chainsaw when its only chainsaw was retracted](bugs/incident-keeps-kind-of-retracted-sound.md)
- [An incident vanished with its marks when its event changed kind](bugs/incident-vanishes-on-change-of-kind.md)
- [Paging dropped the one incident that was active](bugs/incidents-newest-skips.md)
- [An incomplete backup silenced the warning about backups](bugs/incomplete-backup-resets-warning.md)
- [A later `init` dropped the alerts that a restore had added](bugs/init-drops-restored-settings.md)
- [`init` left out the files that the settings name](bugs/init-leaves-out-https-files.md)
- [An interrupted restore left neither history](bugs/interrupted-restore-empties-site.md)
- [200,000 names with no place took the core to 2.6 GB](bugs/junk-names-fill-the-core.md)
- [A node grew as feed clients reconnected](bugs/kept-lines-pin-their-pages.md)
- [Keeping a trial as the real site shut out the real site's admins and rangers](bugs/kept-trial-drops-real-tokens.md)
- [Keeping a trial as the real site undid the real site's withdrawals](bugs/kept-trial-undoes-real-withdrawals.md)
- [A flipped bit in `epochs.key_frame` gave a wrong calibration](bugs/key-frame-bit-unseen.md)
- [Two kills of the backfill cost a sound](bugs/killed-backfill-drops-a-sound.md)
- [A recovery that was killed said, when run again, that there is no archive](bugs/killed-recover-finds-no-archive.md)
- [A KMZ's link to an outside file of the same name was dropped](bugs/kmz-link-with-the-same-name.md)
- [Made-up names kept a small site from ever making a map](bugs/lapsed-names-block-the-first-map.md)
- [Two admins revoked each other](bugs/last-admin-revoked.md)
- [The last nodes that were left took more districts than their memory held](bugs/last-nodes-take-every-district.md)
- [The end of an HTTP/1.0 export could be cut off unseen](bugs/last-piece-of-download-cut.md)
- [A test judged lateness by a revised time](bugs/late-by-a-revised-time.md)
- [Late copies of a log's first records made a sound member seem damaged](bugs/late-copies-hide-a-sound-member.md)
- [Ties with heights, added to ties without, tore the map](bugs/late-heights-tear-the-map.md)
- [A move that was found over a day late was never a problem](bugs/late-move-is-no-problem.md)
- [A restore undid what only an absent node knew of](bugs/late-node-knows-a-revocation.md)
- [A node that came after a restore cancelled a withdrawal that was made since](bugs/late-node-undoes-newer-withdrawal.md)
- [A late old node copied an archive, served, and lost the reports' tokens](bugs/late-old-node-copies-archive-and-forgets-tokens.md)
- [A node that was off during an upgrade lost reports' tokens](bugs/late-old-node-forgets-tokens.md)
- [An SMS alert that landed after its retraction stood for good](bugs/late-sms-outlives-its-retraction.md)
- [A survey was ignored if sounds had already made a small map](bugs/late-survey-ignored.md)
- [A later clock moved good events to after their reports' receipt](bugs/later-clock-postdates-reports.md)
- [A move that was still to come kept the map from sounds out](bugs/later-move-keeps-survey-in-force.md)
- [The leader's wrong clock stopped all alerts](bugs/leaders-wrong-clock-stops-alerts.md)
- [A first shot among swapped arrays got a narrow ellipse once the map had learned from it](bugs/lesson-hides-its-own-misfit.md)
- [Light noise hid true shots on a new site](bugs/light-noise-hides-shots.md)
- [Arrays along a road put shots on the wrong side](bugs/line-of-arrays-guesses-the-side.md)
- [Lines of four or five reports that mix two shots (partly open)](bugs/lines-of-two-shots.md)
- [A stall of the link to the broker lost uplinks that TCP would have brought](bugs/link-stall-loses-uplinks.md)
- [After a long outage, live alerts waited until fewer than 4,000 older ones were left](bugs/live-alerts-wait-behind-backlog.md)
- [Live reports of a clock that was set back waited behind backlogs](bugs/live-reports-wait-for-backlog.md)
- [One old frame made a radio server's live uplinks wait](bugs/live-uplinks-wait-for-backlog.md)
- [Detectors that are deaf for long hide the second of two close shots](bugs/long-dead-time-hides-a-shot.md)
- [Machines that a recovery had replaced came back as a second site, or took a vote back](bugs/lost-centre-resumes-as-second-site.md)
- [A reserve that was lost to damage did not count when it was sent again](bugs/lost-reserve-cannot-be-resent.md)
- [On a site that was once restored, one lost segment kept every starting node from serving](bugs/lost-segment-stops-a-restored-site.md)
- [With its settings lost, a site of three nodes started as one](bugs/lost-settings-shrink-site.md)
- [A very loud shot was published twice](bugs/loud-shot-published-twice.md)
- [Debts were dropped when boot counters went lower](bugs/lower-boot-drops-debts.md)
- [After a boot number went lower, the first shots were never located](bugs/lower-boot-first-shots-lost.md)
- [Made-up receipts set the clocks of a map from ties](bugs/made-up-receipts-set-tied-clocks.md)
- [With over 1,000 feed clients, a restarted core or calibrator crashed for ever](bugs/many-clients-crash-new-workers.md)
- [A map from ties that located nothing could never mend](bugs/map-from-ties-never-mends.md)
- [A mark stayed on a retracted incident whose sound lived on](bugs/mark-left-on-retracted-incident.md)
- [Marks followed only an incident's first sound](bugs/marks-follow-only-founder.md)
- [After three crashes of the core, a quiet forest was marked `degraded`](bugs/masked-reports-pass-for-heartbeats.md)
- [Sounds that a young map doubled on a border stayed doubled once it was mended](bugs/mended-map-leaves-twins.md)
- [A takeover just after two frames joined lost the sounds between them](bugs/merge-debts-lost-at-takeover.md)
- [Merging copies made a sparse backlog several times slower](bugs/merging-copies-slows-backlog.md)
- [A search for missed shots took the reports of misdated events](bugs/missed-shot-takes-misdated-reports.md)
- [Archives diverge in a rolling upgrade from the unreleased commit 40e3c2e](bugs/mixed-40e3c2e-ledgers-diverge.md)
- [A well located shot was retracted when a third of its labels were wrong](bugs/mixed-labels-retract-a-located-shot.md)
- [A test read a stand-in while its thread wrote to it](bugs/mock-read-while-written.md)
- [The brokers of tests, and the sites of two test files, could lose their ports](bugs/more-tests-that-could-lose-a-port.md)
- [One array that had been carried to another map's ground joined the two maps](bugs/moved-array-merges-two-maps.md)
- [A moved array could be looked up only by its old tie, and silent ones were not listed](bugs/moved-array-shown-at-its-tie.md)
- [A replica that moved back to an earlier address was refused](bugs/moved-back-replica-refused.md)
- [A moved district seemed never to be dropped (no bug)](bugs/moved-district-seemed-never-dropped.md)
- [`status` called a sound node at a new address not ready](bugs/moved-node-is-called-unready.md)
- [A corner array that was carried outward got a new clock, and kept its old place](bugs/moved-rim-array-passes-for-a-step.md)
- [A table lost its waiting alerts if its new or old address was also another table's](bugs/moved-table-loses-waiting-alerts.md)
- [A map from ties followed a moved array, and told nobody](bugs/moves-unlisted-on-a-map-from-ties.md)
- [Two devices with one name went unnoticed while their counters kept pace](bugs/namesakes-in-step-go-unnoticed.md)
- [Narrowing a table's `kinds` retracted a real saw](bugs/narrowed-kinds-retract-real-saw.md)
- [A site whose machines all had new addresses never started, and did not say why](bugs/new-addresses-never-start.md)
- [After a step back, an array's new clock began hours late (fixed)](bugs/new-clock-begins-hours-late.md)
- [A new frame took its scale from air that another had measured long before](bugs/new-frame-borrows-stale-air.md)
- [New labels turned a known kind into `other`](bugs/new-labels-crowd-out-known-kind.md)
- [A new shot at the spot of a retracted incident reached the tools up to two minutes late](bugs/new-shot-after-retraction-alerts-late.md)
- [New ties that moved only arrays which joined later were not sent](bugs/new-ties-not-sent-after-growth.md)
- [A new token in a cold start threw away all that the calibrator had heard](bugs/new-token-restarts-cold-start.md)
- [The next page of incidents held up every search after many revisions](bugs/next-page-slows-with-revisions.md)
- [The way back from an upgrade ended in a traceback](bugs/no-way-back-from-upgrade.md)
- [A node with a broker could hang for ever when it rebuilt its service](bugs/node-hangs-at-rejoin-with-mqtt.md)
- [A shot that could not be located got no line amid other noise](bugs/noise-hides-an-unplaced-shot.md)
- [A saw with noisy bearings lost half of its lines](bugs/noisy-lone-saw-loses-its-lines.md)
- [A note filed a verdict that its writer had not given](bugs/note-files-a-verdict.md)
- [Ties that shared an offset were confirmed](bugs/offset-ties-are-confirmed.md)
- [Clocks that were set every minute overloaded the calibrator](bugs/often-set-clocks-overload-the-calibrator.md)
- [Ties from before and after a whole site was moved were averaged](bugs/old-and-new-ties-averaged.md)
- [A disk that was copied just after a restore made its node exit after a later one](bugs/old-copy-of-restored-disk-exits.md)
- [A drill's withdrawals, limits and revocations entered a real restore](bugs/old-drill-overrules-newer-backup.md)
- [An old incident was never retracted in the tools](bugs/old-incident-never-retracted.md)
- [Marks made through a node of 0.3.0 replaced one another during an upgrade](bugs/old-node-replaces-marks-and-ties.md)
- [An old recording rang rangers as a live shot](bugs/old-recordings-are-dated-now.md)
- [A site that 0.3.0 or 0.4.0 had restored was taken for a trial](bugs/old-release-history-taken-for-trial.md)
- [Old shots were read across a slight step when they were solved again](bugs/old-shots-read-across-a-slight-step.md)
- [Ellipses of a rehung site left out how far its arrays had been carried](bugs/old-ties-hold-rehung-site-too-tightly.md)
- [A trial's revocation cut a real gateway off, one restore later](bugs/old-trial-cuts-gateway-off.md)
- [A trial restore vouched for a revoked token](bugs/old-trial-vouches-for-revoked-token.md)
- [New ties sent an SMS for each old volley](bugs/old-volleys-ring-phones.md)
- [Withdrawing one array retracted every shot of a month before](bugs/old-withdrawal-retracts-good-shots.md)
- [The past was read with a line from the other side of a step](bugs/older-line-from-across-a-step.md)
- [One array's chance window of retriggers was applied to a whole site](bugs/one-array-s-retriggers-for-all.md)
- [One device under two names counted as two witnesses](bugs/one-device-two-names.md)
- [One array that flooded made a node drop every other array's uplinks](bugs/one-flood-drops-all-uplinks.md)
- [One lost clock stopped a quiet site's checks of its time (fixed)](bugs/one-lost-clock-stops-site-time.md)
- [One shot proved the places of arrays that had changed spots](bugs/one-shot-proves-swapped-arrays.md)
- [Shots from one spot confirmed the headings of a site that had been rehung](bugs/one-spot-confirms-rehung-headings.md)
- [Shots from one stand set good arrays aside](bugs/one-stand-unseats-good-arrays.md)
- [An open shot stayed on the page after it was retracted](bugs/open-incident-outlives-retraction.md)
- [While a withdrawn token went on sending, a second token's copies reached neither the calibrator nor the locators](bugs/open-withdrawal-blinds-second-token.md)
- [A node served another site's archive](bugs/other-sites-archive-accepted.md)
- [Another site's disk led the log after a restart of all](bugs/other-sites-log-wins-restart.md)
- [A second tab stayed signed in, and a note passed to the next ranger](bugs/other-tab-stays-signed-in.md)
- [An older etcd could not join and did not say why, and a newer one filled the log](bugs/other-versions-of-etcd.md)
- [Three nodes that ran out of file descriptors all set their archives aside](bugs/out-of-files-discards-archives.md)
- [After an outage, old alerts were sent and a new gunshot never was](bugs/outage-drops-the-newest-shot.md)
- [A shot that could not be located got no line if the site stopped just after it](bugs/outage-drops-unplaced-shot.md)
- [A core that had fallen behind marked an outage late](bugs/outage-marked-late-after-catching-up.md)
- [The backlog of an outage of weeks lost or misdated shots](bugs/outage-of-weeks-loses-shots.md)
- [After a restart, a region that was cut off showed as healthy](bugs/outage-unmarked-after-restart.md)
- [Overlapping sweeps could starve an older debt](bugs/overlapping-sweeps-starve-a-debt.md)
- [A ranger's own Seen let his late False overrule a Confirmed that he had not been shown](bugs/own-seen-lets-late-false-overrule.md)
- [A False that waited overruled a later Confirmed, if the ranger had first tapped Confirmed](bugs/own-verdict-hides-rival.md)
- [The page said "Alarm on" and did not ring](bugs/page-alarm-silent.md)
- [From after Until showed and exported the old span](bugs/page-backward-span.md)
- [A page that was behind the feed said Live](bugs/page-behind-says-live.md)
- [Exports differed from what the page was set to](bugs/page-export-differs.md)
- [The page hid warnings, and cut off or replaced what was typed](bugs/page-hides-and-cuts.md)
- [The page did not say that the site had no majority](bugs/page-hides-no-majority.md)
- [After a restore, an open page gave up its own reload](bugs/page-is-slow-to-return-after-restore.md)
- [A live page showed retracted shots for over a minute](bugs/page-keeps-retracted-shots.md)
- [The page kept a replaced revision, and counted one shot as two](bugs/page-keeps-superseded-revision.md)
- [The operator's list lacked new arrays, and kept retired ones](bugs/page-lists-wrong-arrays.md)
- [The page lost marks that it seemed to have saved](bugs/page-loses-marks.md)
- [The operator was given wrong places and advice](bugs/page-misleads-operator.md)
- [A page hid as false the shot that its ranger had confirmed](bugs/page-orders-marks-wrongly.md)
- [Signing out and reloading kept the wrong things](bugs/page-sign-out-and-reload.md)
- [A tap acted on what the ranger had not seen](bugs/page-taps-act-unseen.md)
- [Tests that hide a verdict from the map page could let it through](bugs/page-tests-let-a-call-through.md)
- [The tie form misreported, doubled and wiped ties](bugs/page-tie-form.md)
- [A pasted token lost the feed, and an old link wiped a good token](bugs/page-token-slips.md)
- [The page's verdict differed from the service's](bugs/page-verdict-differs.md)
- [A part retracted a right shot as a copy of the next one](bugs/part-retracts-right-shots.md)
- [A paused calibrator kept its seat](bugs/paused-calibrator-not-replaced.md)
- [A paused search process hung every search, and the alerts behind one](bugs/paused-historian-hangs-searches.md)
- [A leader that woke from a pause changed an EarthRanger event's state](bugs/paused-leader-changes-event-state.md)
- [A former leader overwrote a newer position](bugs/paused-leader-overwrites-earthranger.md)
- [A member that had been sent SIGSTOP still acknowledged writes](bugs/paused-member-runs-on.md)
- [A standby that had been paused published a `delayed` line in a healthy region](bugs/paused-standby-publishes-pairs.md)
- [A phone never heard that its position had become doubtful](bugs/phones-miss-a-wider-ellipse.md)
- [With a fix for every array, the phones' shared bias made ellipses miss (fixed)](bugs/phones-share-a-bias.md)
- [A refused alert ignored sections, and a phone got no retraction after a day](bugs/phones-told-too-much-or-too-little.md)
- [The check missed a planted loss of the map, if only one epoch had a map](bugs/planted-loss-of-the-map-is-missed.md)
- [A report that was posted with no Content-Length got 200 and was dropped](bugs/post-without-length.md)
- [On Python 3.13, a broker's usual private authority was refused](bugs/private-ca-on-new-python.md)
- [A link that turned slow during a probe was taken for half as slow](bugs/probe-sees-half-a-delay.md)
- [In a province's cold start one array was 176 m out, and one area's ellipses seemed to miss](bugs/province-cold-start-misses-locally.md)
- [Uplinks at QoS 0 were lost unseen](bugs/qos-0-losses-were-unseen.md)
- [With no majority a node held only 65,535 uplinks at QoS 1](bugs/qos1-holds-a-third.md)
- [Each reconnection in an outage held the same uplinks again](bugs/qos1-redeliveries-fill-the-hold.md)
- [A False that waited in a phone overruled a later Confirmed](bugs/queued-false-overrides-confirmed.md)
- [A False that waited hid a confirmed shot if somebody had since tapped Seen](bugs/queued-false-passes-seen.md)
- [A queued shot from rebooted arrays was dated by its receipt](bugs/queued-shot-after-a-reboot.md)
- [A shot that waited in a gateway's queue was dated by its receipt](bugs/queued-shot-dated-by-its-receipt.md)
- [A queue that drained gave a map from ties clocks that were hours out](bugs/queues-set-tied-clocks.md)
- [A withdrawal that was cancelled within a second left shots retracted](bugs/quick-cancel-loses-copied-shots.md)
- [Quick fire is doubled](bugs/quick-fire-is-doubled.md)
- [In a degraded region, two reports that agreed often got no `delayed` line](bugs/quiet-outage-hides-pairs.md)
- [A quiet site that had wholly moved stayed calibrated](bugs/quiet-site-moved-stays-calibrated.md)
- [A slight step back on a quiet site left hours of shots early](bugs/quiet-step-back-stays-early.md)
- [A burst to several nodes passed a token's quota of names](bugs/quota-passed-by-a-burst.md)
- [A node of 0.3.0 replaced an acknowledged mark](bugs/r1-old-node-overwrites-mark.md)
- [Thunder and helicopters were put on the ground (partly open)](bugs/r10-aircraft-on-the-ground.md)
- [On ridges and slopes, over 5% of ellipses missed](bugs/r11-r12-r22-steep-ground.md)
- [Over 5% of one kind's ellipses missed, and rain made ghosts](bugs/r13-r18-r19-r21-r45-kinds-that-miss.md)
- [R16, R35 and R36: slight steps, and the time of a quiet site (partly open)](bugs/r16-r35-r36-slight-steps-and-quiet-time.md)
- [A noisy park of 20,000 arrays was torn, or stopped growing (fixed in a replay)](bugs/r17-noisy-park.md)
- [A backup of a killed node lacked its last reports](bugs/r2-backup-of-killed-node.md)
- [Faint sounds are lost in rain and on islands (partly open)](bugs/r20-r40-faint-sounds-are-lost.md)
- [A start from a survey missed, with no directions or with wrong headings (fixed, but for recall)](bugs/r23-r24-survey-starts.md)
- [The final ellipses of a busy camp missed 5.1% on the true map](bugs/r25-crowds-miss.md)
- [One vehicle is several incidents, and two saws are one (open)](bugs/r26-r27-engines-split-or-merged.md)
- [A bullet's cracks passed for a bang hundreds of metres from the muzzle (fixed, but for three lone cracks)](bugs/r28-cracks-without-a-blast.md)
- [Young frames missed, above all when the calibrator restarted](bugs/r29-r31-young-frames-and-restarts.md)
- [An uplink that was answered 202 was lost if its node stopped](bugs/r3-held-uplinks-only-in-memory.md)
- [Among few ties, a wrong one drew the map aside unseen (covered up to 60 m)](bugs/r30-few-ties.md)
- [Two lobes on a strip swing about it, or stay two frames (open; ellipses cover it)](bugs/r32-hinge.md)
- [Without ties, a wrong scale made ellipses miss (covered up to 15 °C)](bugs/r33-untied-scale.md)
- [A moved array is trusted until it misses sounds, and slight changes go unrecorded (open)](bugs/r34-r38-slight-and-fresh-changes.md)
- [R37: wild reports or a slow backlog could set the site's time](bugs/r37-slow-backlog-sets-site-time.md)
- [Where sounds come eighteen times as thick, one in twenty is not located (open)](bugs/r39-crowd.md)
- [R4: a backlog that drained at its own pace passed for a second device](bugs/r4-backlog-passes-for-a-namesake.md)
- [A downpour in one district cost a chorus in another its faint shots](bugs/r42-surges-in-two-districts.md)
- [Heights got worse in 0.4.0 (fixed), and flat arrays' may be upside down (now stated)](bugs/r44-heights.md)
- [During an upgrade, a node of an earlier release kept that release's faults](bugs/r46-r60-old-nodes-keep-their-faults.md)
- [A restore with no surviving archive brought back revoked tokens](bugs/r47-restore-revives-token.md)
- [A device token could speak for any array without anyone choosing that](bugs/r48-any-token-any-array.md)
- [A place that was learned from withdrawn reports stayed, unasked](bugs/r48-place-from-withdrawn-reports.md)
- [An old copy can vote after a snapshot (open), or after `recover --without` (refused)](bugs/r5-r6-an-old-copy-that-votes.md)
- [Tokens travelled in clear unasked; nodes' keys never lapse, and viewers see where arrays are dense](bugs/r50-r51-exposure.md)
- [After a power cut, two sound replicas of three wait for the dead one (open for the first restart)](bugs/r52-one-dead-replica.md)
- [A client that was behind a busy feed never caught up](bugs/r53-feed-outruns-a-client.md)
- [Slowness on sites far larger than Fernmoor (open)](bugs/r53-r60-sites-past-their-size.md)
- [A leader that reached neither node of a crew waited 20 s](bugs/r54-crew-cut-off-from-the-leader.md)
- [The backfill was held for good after six crashes, and a harmful array's half minute was dropped](bugs/r56-backfill-held-for-good.md)
- [Past its capacity a site stored almost nothing, and kept changing its leader](bugs/r57-overload-collapses-the-site.md)
- [A running saw is located after 4 s, and 2 s are promised (open)](bugs/r62-saws-take-four-seconds.md)
- [With eight ties, the median ellipse was over 15 m (regression fixed; open for vague ties)](bugs/r63-tied-ellipses-over-15-m.md)
- [Without heartbeats, an outage of the whole site was not marked (now `unconfirmed`)](bugs/r64-whole-site-outage-unmarked.md)
- [A cold start in birdsong leaves arrays on the rim unplaced (open)](bugs/r65-rim-in-birdsong.md)
- [A standard client with no cursor missed lines](bugs/r67-standard-client-has-no-cursor.md)
- [Damage to old history in a large archive was found late, or never](bugs/r7-old-damage-found-late.md)
- [Alerts were given up, or counted as sent, and old ones were never corrected](bugs/r8-alerts-that-never-arrive.md)
- [One tied site misses 16% (no fault: an unlucky draw of honest ties)](bugs/r9-one-draw-of-ties.md)
- [A step back of the radio server's clock spoiled every array that rebooted afterwards](bugs/radio-servers-clock-step-loses-shots.md)
- [Single shots that end wrong in rare worlds (open)](bugs/rare-faults-in-any-order.md)
- [A history that a slow clock began was taken for a trial](bugs/real-history-taken-for-trial.md)
- [A reboot in a radio outage published shots that never happened](bugs/reboot-in-outage-invents-shots.md)
- [A quick backlog after a reboot gave wrong clocks, doubled shots and false steps](bugs/reboot-in-short-outage-doubles-backlog.md)
- [A record whose applying failed stopped every node for good](bugs/record-stops-every-node.md)
- [A recovery applied the settings of a history that had been replaced](bugs/recover-applies-set-aside-settings.md)
- [A recovery began from a log that a later one had followed](bugs/recover-from-older-generation.md)
- [`recover --from-archive` lost the last second](bugs/recover-loses-last-second.md)
- [Arrays that were all redeployed were never placed again](bugs/redeployed-arrays-never-placed.md)
- [Arrays that were redeployed on a like layout were never placed again](bugs/redeployed-in-same-order-never-placed.md)
- [After a redeployment, history moved the earlier sounds to the new site](bugs/redeployment-rewrites-history.md)
- [A node that copied another's archive could do so again and again](bugs/refill-wastes-copies.md)
- [A refused `up` took `cluster.json` from a running site](bugs/refused-up-hides-cluster-file.md)
- [An uplink whose reports were refused was answered 200](bugs/refused-uplink-gets-200.md)
- [A region's state went back in time](bugs/region-goes-back-in-time.md)
- [Arrays that were rehung on nearby trees were set aside](bugs/rehung-arrays-are-set-aside.md)
- [After a round of battery changes, fixes trusted the old headings](bugs/rehung-arrays-give-wrong-positions.md)
- [A site that was rehung on nearby trees swung off its ties (fixed; a shared move is covered up to 50 m)](bugs/rehung-on-nearby-trees.md)
- [A map from ties kept narrow ellipses when all its arrays were rehung](bugs/rehung-site-keeps-narrow-ellipses.md)
- [Far shots from one side calibrated a rehung site at wrong places](bugs/rehung-site-misplaced-by-far-shots.md)
- [After all arrays were rehung, the map turned away from its ties](bugs/rehung-site-turns-off-its-ties.md)
- [A replica that rejoined waited for a silent peer, though a majority answered](bugs/rejoin-waits-for-silent-peer.md)
- [A documented move to new machines left history on one disk](bugs/remove-takes-historys-last-copies.md)
- [Removed nodes kept their share of a broker's uplinks](bugs/removed-nodes-swallow-uplinks.md)
- [After a restore, a removed replica took its vote back](bugs/removed-replica-returns-after-restore.md)
- [A replica that the operator had removed voted again](bugs/removed-replica-takes-its-vote-back.md)
- [A renamed table neither corrected nor retracted what it had sent](bugs/renamed-table-amends-nothing.md)
- [A renewed certificate was not used, and the old one expired](bugs/renewed-certificate-unused.md)
- [An EarthRanger event that a ranger had reopened was resolved again and again](bugs/reopened-event-flaps.md)
- [With clocks at 1970, recognising one repeat read the whole history](bugs/repeat-lookup-reads-all-history.md)
- [A repeated retraction resolved an event that rangers had reopened](bugs/repeat-resolves-reopened-event.md)
- [A webhook kept the position of ties that were undone](bugs/repeated-opening-hides-undo.md)
- [`--kind gunshot --kind chainsaw` left out the gunshots](bugs/repeated-option-drops-gunshots.md)
- [Details that a ranger saved during an update were replaced unseen](bugs/replaced-details-were-unseen.md)
- [A replaced machine came back, and the two took the vote from each other](bugs/replaced-machine-returns-and-fights.md)
- [Anyone on the machine could read a replay's calibration](bugs/replay-calibration-readable.md)
- [A section's token got every line from before the ties](bugs/replay-shows-untied-lines-to-every-section.md)
- [While five replicas became three, one that restarted could not rejoin](bugs/replica-locked-out-while-resizing.md)
- [A report was in two live events](bugs/report-in-two-live-events.md)
- [A test of random lines could fail on a line of padding](bugs/report-test-misjudges-padding.md)
- [One resent report split the replicas](bugs/resend-splits-replicas.md)
- [A restart after a step of the clocks retracted earlier shots](bugs/restart-after-a-step-redates-the-past.md)
- [A node that restarted behind a slow link dropped every age](bugs/restart-behind-slow-link-drops-ages.md)
- [A calibrator that had restarted gave up places that it could not learn again (fixed)](bugs/restart-forgets-inherited-places.md)
- [A calibrator that restarted in a power cut found no clocks](bugs/restart-in-a-power-cut-finds-no-clocks.md)
- [A restart took a heartbeat for a sound, and released a tie that was held back](bugs/restart-releases-held-tie.md)
- [A restart split a resting saw's incident](bugs/restart-splits-incident.md)
- [After a restart, a shot that a wrong clock had dated got a second, `delayed` event](bugs/restart-tells-of-a-misdated-shot-again.md)
- [A restart soon after a site had moved laid its two eras on top of each other (fixed)](bugs/restart-undoes-eras.md)
- [A restart with the same boot number lost or misdated shots](bugs/restart-with-same-boot-misdates.md)
- [`/v1/restated` vouched for an epoch that a restore had lost](bugs/restated-wrong-after-restore.md)
- [Restating hid a line's marks of doubt](bugs/restating-hid-a-lines-doubts.md)
- [A resting saw could get a second incident](bugs/resting-saw-gets-a-second-incident.md)
- [A saw's next cut opened a second incident](bugs/resting-saw-gets-second-incident.md)
- [After new keys, a restore brought back removed tools](bugs/restore-after-new-keys-revives-tools.md)
- [A restore by root left files that the node could not read](bugs/restore-as-another-user.md)
- [A restore wrote settings that nothing could read](bugs/restore-breaks-settings.md)
- [`restore`, `recover` and `backup` crashed when run as the service's user](bugs/restore-crashes-as-service-user.md)
- [`restore` refused a backup that lay beside a folder named `origin`](bugs/restore-crashes-beside-origin-folder.md)
- [A restore to one node overrode the others unasked](bugs/restore-ignores-other-nodes.md)
- [A restore could go on deleting by a limit that had been lengthened](bugs/restore-keeps-a-stale-limit.md)
- [A restore could leave no admin](bugs/restore-leaves-no-admin.md)
- [After a restore, tools kept positions that the site no longer held](bugs/restore-leaves-tools-wrong.md)
- [A restore lifted the limit of a first token that was newer than the backup](bugs/restore-lifts-limit-of-first-token.md)
- [One backup restored on every machine at once gave three feeds](bugs/restore-on-each-machine-splits-site.md)
- [A restore overlooked some histories](bugs/restore-overlooks-histories.md)
- [A restore refused a sound copy of a chain, because the original was damaged](bugs/restore-prefers-damaged-original.md)
- [After a restore, frames' names and ties' versions were given again](bugs/restore-reuses-frame-names.md)
- [A restore brought back a limit that had been lifted](bugs/restore-revives-retention-limit.md)
- [`restore --revoke` refused a token that then came back from another machine](bugs/restore-revoke-refused-token-returns.md)
- [A restore under a clock that was ahead moved the service's clock for good](bugs/restore-takes-wrong-clock.md)
- [`init` after a restore left the history behind](bugs/restore-then-init-starts-empty.md)
- [A history restored to a node that is no replica was ignored](bugs/restore-to-a-worker.md)
- [A restore under a clock that was behind was thrown away](bugs/restore-undone-by-slow-clock.md)
- [A restore's withdrawal retracted nothing if the same one had once been cancelled](bugs/restore-withdrawal-does-nothing.md)
- [A rebuilt machine did not get its secret files](bugs/restore-withholds-secret-files.md)
- [A restored site acknowledged reports while one disk had the only archive](bugs/restored-site-acknowledges-on-one-disk.md)
- [Clients that caught up together held up live shots](bugs/resuming-clients-stall-live-shots.md)
- [A surveyed site that was moved and surveyed again ignored the survey](bugs/resurvey-ignored.md)
- [Taking one tie again unplaced every array that had none (fixed)](bugs/retaken-tie-unplaces-the-rest.md)
- [Just after an upgrade, retention deleted days that it should have kept](bugs/retention-ignores-unconverted-days.md)
- [Retention refused live reports](bugs/retention-refuses-live-reports.md)
- [Retention could delete a short-lived state of a large map](bugs/retention-skips-epochs.md)
- [Retention deletes nothing while the leader keeps changing](bugs/retention-waits-for-a-steady-leader.md)
- [Retired arrays kept `SoundfixArraysOutOfUse` firing](bugs/retired-arrays-hold-alert.md)
- [A retraction moved an incident back to the section of its old ties](bugs/retraction-after-new-ties-swaps-sections.md)
- [A retraction named a time that its alert never had](bugs/retraction-names-another-time.md)
- [A retraction went out under the id of the update before it](bugs/retraction-reuses-webhook-id.md)
- [A detector that fired twice made most sounds two events](bugs/retrigger-doubles-shots.md)
- [Detectors that fire twice doubled most shots of a new tied site (partly fixed)](bugs/retriggers-on-a-new-map.md)
- [The retry of a refused update took an EarthRanger event from the ranger who had taken it up](bugs/retry-undoes-rangers-state.md)
- [An incident that returned while untied was never sent](bugs/returned-incident-never-sent.md)
- [A machine that returned from a silent outage stopped the other two for up to 6 s](bugs/returning-machine-stalls-the-others.md)
- [Retired names that returned to several nodes at once passed a token's quota](bugs/returning-names-pass-a-quota.md)
- [A node that returned late after a lossy `recover --without` overwrote the only copy](bugs/returning-node-destroys-records.md)
- [A node that came back after a lossy `recover --without` kept a history of its own](bugs/returning-node-diverges.md)
- [A returning node waited for a segment that no node had](bugs/returning-node-waits-for-deleted-segment.md)
- [A returning replica made a site of five wait again for one that was given up](bugs/returning-replica-undoes-without.md)
- [One reused array kept a new district from calibrating](bugs/reused-array-blocks-new-district.md)
- [A boot number that was used again retracted past shots on a map from ties](bugs/reused-boot-refits-an-ended-run.md)
- [Revoking a token dropped the held uplinks that had been answered 202](bugs/revocation-drops-held-uplinks.md)
- [A revoked admin wrote through an old node that was locked out](bugs/revoked-admin-writes-through-locked-out-node.md)
- [A revoked token's feed went on for a quarter of a second](bugs/revoked-stream-lingers.md)
- [A revoked token brought retired arrays back, through a node that was starting](bugs/revoked-token-acts-through-lagging-node.md)
- [A revoked admin token's change took effect when a dead replica returned](bugs/revoked-token-acts-when-node-returns.md)
- [An export outlived its token](bugs/revoked-token-keeps-exporting.md)
- [A revoked token worked on a node that had been paused](bugs/revoked-token-on-lagging-node.md)
- [A node that was cut off stored a revoked token's uplinks when it was back](bugs/revoked-token-uplinks-stored.md)
- [After a power cut a rifle shot can stand twice (mostly fixed)](bugs/rifle-after-power-cut-stands-twice.md)
- [Sounds that the locator refused counted against a right map](bugs/right-map-is-degraded.md)
- [Right arrays were set aside with a slipped run, and a corrected file did not bring them back](bugs/right-neighbours-set-aside.md)
- [An array on the rim was left behind when a bend was straightened](bugs/rim-array-left-behind-by-a-solve.md)
- [A rock face's echo was published as a second gunshot](bugs/rock-face-invents-gunshots.md)
- [Rounding decides some of the checker's verdicts (partly fixed)](bugs/rounding-decides-near-limits.md)
- [A shot that was fired while a saw ran got no line](bugs/running-saw-hides-a-shot.md)
- [Empty replicas founded a new site beside a running worker](bugs/running-worker-joins-empty-site.md)
- [After a salvage, a report that was sent again counted twice](bugs/salvaged-report-counts-twice.md)
- [Two backups or exports to one name shared a draft](bugs/same-name-backups-spoil-file.md)
- [A running saw made a surveyed site throw its true headings away](bugs/saw-discredits-survey-headings.md)
- [A saw on a hill was taken for an aircraft, and never reported](bugs/saw-on-a-hill-never-reported.md)
- [A saw left the page when its last event was labelled a vehicle](bugs/saw-takes-kind-of-last-event.md)
- [On a young map, a saw was published as bangs outside their ellipses](bugs/saw-timers-pass-for-bangs.md)
- [After a withdrawal that reached back to the installation, saws were not located](bugs/saw-unseen-after-withdrawal.md)
- [One table's saws used up another table's limit](bugs/saws-use-up-the-gunshots-limit.md)
- [On five replicas, an uplink that got one copy never got its second](bugs/second-copy-of-held-uplink-never-made.md)
- [A second restore put epochs and cursors below the first's](bugs/second-jump-goes-back.md)
- [A second restore deleted the history that the first had set aside](bugs/second-restore-deletes-history.md)
- [In a quiet forest the fainter of two close shots was merged away](bugs/second-shot-merged-in-quiet-forest.md)
- [A section across longitude 180 got no alerts](bugs/section-across-180-is-inside-out.md)
- [Shots in a section that was chosen with no network did not ring](bugs/section-chosen-offline-never-rings.md)
- [A token for one section got another's positions and notes](bugs/section-token-sees-other-sections.md)
- [A ranger's mark overruled a verdict that he had not seen](bugs/seen-overrules-a-verdict.md)
- [A segment that was put back was not noticed](bugs/segment-put-back-is-not-noticed.md)
- [`Client.send` repeated a batch that could never arrive, and did not say so](bugs/send-never-ends-on-slow-link.md)
- [`Client.send` never stored a backlog over a thin link](bugs/send-never-ends-on-thin-link.md)
- [Send stored nothing, on a mark whose first try had landed](bugs/send-stores-nothing.md)
- [With a `$share` topic, every uplink was acknowledged and dropped](bugs/shared-topic-drops-every-uplink.md)
- [A map from ties believed a second survey that shifted it](bugs/shifted-resurvey-is-believed.md)
- [A short move of a young placement passed for a correction](bugs/short-move-takes-its-tie-along.md)
- [After one long slow spell, each short one passed for a step](bugs/short-spells-followed-after-one-long.md)
- [On a new site, a shot just after a long burst can get no line](bugs/shot-after-a-burst-gets-no-line.md)
- [One shot soon after a step of the clocks moved arrays by hundreds of metres](bugs/shot-after-a-step-moves-arrays.md)
- [A shot between a reboot and a long step stood twice](bugs/shot-doubled-across-a-long-step.md)
- [A shot whose reports came round a restart was never located](bugs/shot-during-restart-lost.md)
- [A cancelled withdrawal did not bring back a shot at the edge](bugs/shot-taken-for-an-aircraft.md)
- [Shots between a reboot to a lower number and a step back were lost](bugs/shots-between-a-reboot-and-a-step.md)
- [Show older brought back a shot that was retracted while it loaded](bugs/show-older-revives-shot.md)
- [Ties without their minus signs put a quiet forest in the wrong hemisphere, and nothing said so (now refused)](bugs/signless-ties-mirror-a-quiet-forest.md)
- [Connections that sent nothing could use up a node's files](bugs/silent-connections-use-up-files.md)
- [A site that is laid out again elsewhere, alike, has its shots put at the old place](bugs/site-laid-out-alike-elsewhere.md)
- [A link that changed by under 0.3 s bent its arrays' clocks](bugs/slight-change-of-a-link.md)
- [A link that changed slightly doubled shots for days](bugs/slight-link-change-doubles-shots.md)
- [The reports just after a slight step kept the wrong clock](bugs/slight-steps-are-dated-late.md)
- [A slip in one district of a survey set the silent districts aside too](bugs/slip-sets-quiet-rows-aside.md)
- [A slow backlog after a reboot destroyed the old boot's clock](bugs/slow-backlog-after-reboot-lost.md)
- [One slow call held up a tool's new gunshots](bugs/slow-call-holds-up-a-gunshot.md)
- [A client that was behind never heard that a region was degraded](bugs/slow-client-misses-region-changes.md)
- [A backlog that came while the service's clock was slow was never located](bugs/slow-clock-drops-backlog.md)
- [A slow create landed after the retraction](bugs/slow-earthranger-keeps-ghost.md)
- [A gateway that had turned slow, and then a power cut, doubled half the shots](bugs/slow-gateway-and-reboot-doubles-shots.md)
- [A gateway that answered after 4 s rang the phone again and again](bugs/slow-gateway-rings-for-ever.md)
- [Slow HTTPS clients cost 1.2 MB each](bugs/slow-https-clients-pass-2-gb.md)
- [A site on slow links never resumed after a power cut](bugs/slow-links-never-resume.md)
- [A node that restarted beside a slow log stamped reports early (fixed)](bugs/slow-log-sets-clock-early.md)
- [The slowest arrays take over 20 s to return after a reboot (partly fixed)](bugs/slow-return-after-a-reboot.md)
- [Shots 3 to 6 s apart passed for a noise that goes on](bugs/slow-volleys-pass-for-noise.md)
- [A late shot was never located when a write to the log was slow](bugs/slow-write-drops-late-shot.md)
- [A backhaul that turns slower moved the site's time](bugs/slower-backhaul-moves-time.md)
- [A slower link passed for a step of the clocks, for good](bugs/slower-link-passes-for-a-step.md)
- [A backlog sent 100 lines at a time had its array's live reports refused](bugs/small-backlog-refuses-live.md)
- [The page said "Not found" of a sound that had proved to be in another section](bugs/sound-of-another-section-not-found.md)
- [A withdrawal that reached far back made a node end its core again and again](bugs/spared-bitmap-kills-core.md)
- [One long, sparse backlog held up every other late shot](bugs/sparse-backlog-holds-up-all-others.md)
- [Splitting a broker's table in two dropped the uplinks that it had kept](bugs/split-broker-table-drops-uplinks.md)
- [A split that left both sides with as many reports went unnoticed](bugs/split-with-equal-counts.md)
- [Steps of all clocks at different moments left sounds doubled](bugs/staggered-steps-stay-doubled.md)
- [A restore on a machine that was behind undid what the other machines knew](bugs/stale-replica-revives-token.md)
- [Well regions of a site of several parts were marked as overloaded](bugs/standby-skip-degrades-regions.md)
- [A starting node stamped marks with its own wrong clock](bugs/starting-node-stamps-wrong-clock.md)
- [After a restart, `status` did not list a dead node](bugs/status-forgets-dead-replica.md)
- [`urls` were not where `up` had put the nodes](bugs/status-urls-are-stale.md)
- [`status` showed a wiped replica as ready](bugs/status-vouches-for-a-wiped-replica.md)
- [A link that has always been slower is not learned](bugs/steady-slower-link-is-not-learned.md)
- [A step back in the cold start misdated shots for 15 minutes](bugs/step-back-in-cold-start-misdates.md)
- [A step back in a quiet forest left shots with wrong times](bugs/step-back-in-quiet-forest-misdates.md)
- [A step back that passed for drift left a shot outside its bounds (fixed)](bugs/step-back-passes-for-drift.md)
- [A slight step just before a silence shifted all the past (mostly fixed)](bugs/step-before-a-silence-shifts-the-past.md)
- [A step in an outage moved all that a stand-in had dated](bugs/step-in-an-outage-voids-a-stand-in.md)
- [A step in height along a border had sounds published twice](bugs/step-in-height-doubles-border-sounds.md)
- [A step in a radio outage doubled the backlog's shots](bugs/step-in-outage-doubles-backlog.md)
- [A step in a long backlog was never dated, and its shots stayed doubled](bugs/step-late-in-long-backlog-stays-doubled.md)
- [After months of rare shots, a step passed for drift and moved the past](bugs/step-passes-for-drift-after-silence.md)
- [A step that came with a move was listed only if the move was found slowly](bugs/step-with-a-move-goes-unlisted.md)
- [Clock steps in a quiet forest misdated shots](bugs/steps-in-a-quiet-forest.md)
- [A step and its reversal inside one backlog go unseen (open)](bugs/steps-that-cancel-in-a-backlog.md)
- [A flipped bit in `marks.stop_id` made replicas differ](bugs/stop-id-bit-splits-replicas.md)
- [A test that stopped its site lost the port to another test](bugs/stopped-test-site-loses-its-port.md)
- [Names that reported once kept a quiet site from ever having a map](bugs/strangers-keep-a-site-from-its-tied-map.md)
- [Strays kept a tied site from getting any map](bugs/strays-keep-ties-from-a-map.md)
- [The backfill located strays as sounds on a quiet site](bugs/strays-located-on-a-quiet-site.md)
- [A stutter of the log slowed the next failover](bugs/stutter-slows-the-next-failover.md)
- [A summary on its way brought a retracted shot back to the page](bugs/summary-revives-retracted-shot.md)
- [A survey was discarded once its first few arrays had calibrated themselves](bugs/survey-ends-before-all-arrays-are-out.md)
- [A surveyed site kept a clock row for every boot](bugs/survey-keeps-every-boot.md)
- [`ties --clear` ended a survey for good](bugs/survey-lost-after-clear-and-undo.md)
- [A dated tie for a moved array dragged a survey's earlier sounds along](bugs/survey-move-shifts-history.md)
- [When a survey came back, old shots were published again](bugs/survey-return-doubles-old-shots.md)
- [A survey that came back dropped the arrays that only sounds had placed](bugs/survey-return-unplaces-the-rest.md)
- [A survey whose names had slipped a row stayed in force](bugs/survey-with-slipped-names.md)
- [A busy surveyed site ran full rounds every 1.5 s, not every 8](bugs/surveyed-site-runs-rounds-too-often.md)
- [Swapped ties were judged as if no site were longer than two degrees](bugs/swapped-ties-on-a-long-site.md)
- [A fresh install stopped for a minute at its first calibrated report](bugs/sweep-compiled-while-leading.md)
- [Two shots at nearly one spot ended as three events](bugs/sweep-leaves-a-third-event.md)
- [With a table for each kind, one table retracted the other's live saw](bugs/table-per-kind-retracts-live-saw.md)
- [No setting let an alert reach OpenTAKServer over TLS](bugs/tak-certificate-name.md)
- ["Take back False" could end a Confirmed](bugs/take-back-ends-another-verdict.md)
- [While copies flowed, each takeover swept every spared report again](bugs/takeover-owes-every-spared-report.md)
- [A tap opened another row than the one that was read](bugs/tap-opens-another-row.md)
- [An untied map believed dead thermometers](bugs/thermometers-stuck-at-zero.md)
- [Parts left the sounds on a thin margin doubled](bugs/thin-margins-leave-twins.md)
- [After a repeated restore, one elsewhere put the counters back](bugs/third-restore-goes-back.md)
- [A replica that had served alone kept a history of its own](bugs/three-to-one-and-back-diverges.md)
- [Thunder that stood out from a drizzle passed for shots](bugs/thunder-in-drizzle.md)
- [Thunder got lines on a tied map once some arrays had headings (partly fixed)](bugs/thunder-on-a-tied-map.md)
- [Offsets in a heading, and hemispheres with no heading, were misread](bugs/tie-columns-misread.md)
- [A tie taken at an array's new place went to its old place](bugs/tie-of-moved-array-goes-to-old-place.md)
- [A set of ties lost its author](bugs/tie-set-loses-author.md)
- [A GPX file of ties, and an EUI in capitals, named no cause](bugs/tie-slips.md)
- [A right tie was blamed with its array's wrong one, and a new tie was green before it was judged](bugs/tie-state-kept-by-array.md)
- [Two districts' maps from ties lay at different heights](bugs/tied-districts-at-different-levels.md)
- [A map from ties did not notice two devices under one name](bugs/tied-map-misses-shared-names.md)
- [Ties above the header were dropped without a word](bugs/ties-above-header-dropped.md)
- [Many ties tilted a long site by kilometres](bugs/ties-tilt-a-long-site.md)
- [An undo after a restore went a step too far](bugs/ties-undo-after-restore.md)
- [A version of the ties could be given twice](bugs/ties-version-given-twice.md)
- [Many ties put the ends of a wide site 14 m out](bugs/tilt-shortened-a-wide-site.md)
- [A radio with time slots lost, doubled and misdated shots](bugs/time-slots-lock-the-lags.md)
- [A tie with `accuracy_m` 1e-300 crashed the calibrator](bugs/tiny-accuracy-crashes-calibrator.md)
- [Reports had no token for a day after an old node was removed](bugs/tokens-unrecorded-after-upgrade.md)
- [After a takeover, a tool missed a saw's sounds of another kind](bugs/tool-misses-other-kinds.md)
- [After an upgrade from 0.4.0 a webhook ended 11-51 m from an incident's position](bugs/tools-keep-old-release-s-positions.md)
- [A request that came as a node became ready was cut off, with a traceback](bugs/transport-closed-at-changeover.md)
- [A trial whose nodes were written by hand got its tools back](bugs/trial-gets-its-tools-back.md)
- [A trial kept the broker that an earlier restore had left waiting](bugs/trial-keeps-waiting-broker.md)
- [A trial that was made real by its settings stayed a trial](bugs/trial-made-real-by-its-settings.md)
- [A trial could not be kept from the real broker](bugs/trial-steals-real-uplinks.md)
- [A large map's rate of clutter was a fifth too low](bugs/turns-underrate-clutter.md)
- [Clocks from two epochs made two events of one old shot](bugs/two-epochs-times-double-a-shot.md)
- [Two guns 200 m apart were merged as copies of one sound](bugs/two-guns-merged-as-copies.md)
- [Two guns passed for a volley whose shots disagree](bugs/two-guns-pass-for-a-disputed-volley.md)
- [The difference between two radio servers' clocks passed for a wait](bugs/two-radio-servers-misdate-shots.md)
- [Two tables with one `url` left an EarthRanger event active](bugs/two-tables-make-event-active.md)
- [Two tests failed once on a full machine](bugs/two-tests-raced-the-machine.md)
- [A report that two tokens brought was withdrawn with the first](bugs/two-tokens-one-withdrawn.md)
- [An array was called calibrated at a wrong tie that no sound had checked (fixed)](bugs/unchecked-tie-called-calibrated.md)
- [An undo of ties that a later set had replaced made an empty version](bugs/undo-makes-an-empty-version.md)
- [An undo of ties was refused as if its version did not exist](bugs/undo-misses-its-set.md)
- [Undoing a restore read only one replica's log](bugs/undo-reads-one-log.md)
- [Undo took away another operator's fix](bugs/undo-takes-a-shared-fix.md)
- [A copy of the feed kept positions from ties that had been undone](bugs/undone-ties-not-restated.md)
- [A recording that was never closed read as a quiet one](bugs/unfinished-recording-reads-as-quiet.md)
- [A column with no heading was joined to the angle before it](bugs/unheaded-column-joins-the-angle.md)
- [A report could be in two live events if its clock changed unannounced](bugs/unlisted-clock-change-doubles-reports.md)
- [Startled birds, or a located gun, hid a shot that could not be located](bugs/unplaced-shot-beside-other-sounds.md)
- [A segment with a bad sector was never mended](bugs/unreadable-segment-never-mended.md)
- [Another site's disk was not recognised if its archive was unreadable](bugs/unreadable-stranger-not-recognised.md)
- [An untied site of 0.3.0 never sent EarthRanger or TAK its older shots](bugs/untied-030-site-never-sent.md)
- [Every update wiped the details that rangers had filled in](bugs/update-wipes-rangers-details.md)
- [On a site with a worker, an upgrade ended after a few seconds' silence](bugs/upgrade-ends-early-with-worker.md)
- [An upgrade sent a tool that was added under 0.3.0 every incident from before it was added](bugs/upgrade-floods-earthranger.md)
- [A rolling upgrade stopped all three nodes at once](bugs/upgrade-indexing-stops-site.md)
- [On an upgraded site, clearing the ties and putting them back made deleted events again](bugs/upgraded-site-remakes-deleted-events.md)
- [On a site upgraded from 0.4.0 before its first ties, TAK missed incidents over a day old](bugs/upgraded-untied-site-tak-gets-nothing.md)
- [A site whose arrays hung upside down lost its latitudes, and was told the wrong causes](bugs/upside-down-arrays-were-not-named.md)
- [A body of reports in UTF-16 was refused, though `replay` took the same file](bugs/utf-16-body-refused.md)
- [A vague event replaced a sharp one, only because its epoch was newer](bugs/vague-event-of-a-newer-epoch-replaces-a-sharp-one.md)
- [A volley after a quiet day was taken for a running source](bugs/volley-after-quiet-day-loses-shots.md)
- [What a volley left over became a lasting source, and cost a shot its event](bugs/volley-leftovers-become-a-run.md)
- [A volley's shots were mixed while clocks were vague (fixed for vague fixes)](bugs/volleys-mixed-on-vague-clocks.md)
- [Nodes that waited for a missing replica took no uplinks](bugs/waiting-nodes-take-no-uplinks.md)
- [Updates that were not due held up corrections](bugs/waiting-updates-block-corrections.md)
- [A source that moved in small steps was shown where it had been](bugs/walking-source-shown-where-it-was.md)
- [`watch` called a shot retracted that had only left the token's section](bugs/watch-calls-a-moved-shot-false.md)
- [The way back to an earlier release ended in a traceback](bugs/way-back-needs-an-unstated-step.md)
- [Rain, birds, saws and thunder taught a map from ties nonsense](bugs/weather-teaches-the-map-from-ties.md)
- [A backlog that was a week old was located badly or not at all](bugs/week-old-backlog.md)
- [A well region is marked degraded among busy camps](bugs/well-region-degraded-in-camps.md)
- [Heartbeats with whole seconds were taken for exact](bugs/whole-second-heartbeats-set-tied-clocks.md)
- [Times in whole seconds crashed the calibrator](bugs/whole-second-times-crash-calibrator.md)
- [A node that was behind refused reports by a token's former limit](bugs/widened-token-refused-on-lagging-node.md)
- [Wider filters, and then new ties, opened old incidents](bugs/wider-filters-open-old-incidents.md)
- [A withdrawal retracted sounds that new ties had moved](bugs/withdrawal-after-new-ties-loses-shots.md)
- [A withdrawal retracted a shot that five other arrays had reported](bugs/withdrawal-ignores-unlisted-reports.md)
- [A lost answer made two withdrawals, or two tokens](bugs/withdrawal-made-twice.md)
- [A withdrawal retracted sounds whose other reports had come late from far-off clocks](bugs/withdrawal-misses-backlog-of-unset-clocks.md)
- [Withdrawing a token whose reports a second token had also brought stalled every node (in part open)](bugs/withdrawal-of-long-overlap-stalls-site.md)
- [A withdrawal opened incidents from before a tool was added](bugs/withdrawal-opens-old-incidents.md)
- [Withdrawing one array retracted a saw that seven others heard](bugs/withdrawal-retracts-saws.md)
- [A withdrawal that came from another log could skip the backup's own reports](bugs/withdrawal-skips-forked-reports.md)
- [A withdrawal retracted shots of a week before, and blurred the rest](bugs/withdrawal-spoils-old-events.md)
- [After a restart, a withdrawal made deleted EarthRanger events again and replaced rangers' titles](bugs/withdrawal-undoes-rangers-work.md)
- [Withdrawn reports ended a retirement that came before their `since`](bugs/withdrawn-reports-end-retirement.md)
- [Withdrawn reports revived a retired array, and counted in a replay](bugs/withdrawn-reports-still-counted.md)
- [Recalibrating retracted right events](bugs/withheld-arrays-retract-right-events.md)
- [`recover --without` reported success beside a rejoining replica, and the site stayed down](bugs/without-hangs-beside-a-learner.md)
- [The advice to go on from a worker lost reports that a replica had](bugs/worker-advice-loses-reports.md)
- [One request made a worker fill its disk](bugs/worker-fills-its-own-disk.md)
- [A write that reached EarthRanger or TAK over five minutes late stood](bugs/write-over-five-minutes-late.md)
- [Impossible altitudes in a survey doubled and lost shots](bugs/wrong-altitudes-double-shots.md)
- [A wrong clock let a restore overrule later history, or put cursors back](bugs/wrong-clock-orders-histories.md)
- [The leader's wrong clock stopped all alerts](bugs/wrong-clock-stops-alerts.md)
- [A wrong count in one etcd database spoiled that member's log after a power cut](bugs/wrong-count-in-etcd.md)
- [A wrong map lost most shots in silence, while its region said `healthy`](bugs/wrong-map-loses-shots-in-silence.md)
- [A slightly or smoothly wrong map is noticed late, or never (partly fixed)](bugs/wrong-map-noticed-late.md)
- [A trial in a yard kept the forest from calibrating](bugs/yard-trial-blocks-calibration.md)
