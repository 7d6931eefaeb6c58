# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. A file describes the
code as it was at the time, and [the manual](../docs/README.md) describes it as it is. [Bugs](bugs/README.md) have their own
index, which begins with those that are open.

## Read these first

| | Decision | What it settles |
|---|---|---|
| 1 | [The main job](main-job.md) | Which figure matters most, and what that rules out. |
| 2 | [A simulator that the estimator cannot flatter](simulator.md) | Why simulated results can be believed. |
| 3 | [Grouping reports as they come](association.md) | How reports are matched to sounds with no ghosts. |
| 4 | [Ellipses that hold](ellipses.md) | Why a fit's own covariance is not enough. |
| 5 | [The cold start](cold-start.md) | How a map is begun when no report has been matched. |
| 6 | [The two steps](two-step-calibration.md) | How directions give the geometry, and times the scale and the clocks. |
| 7 | [A map that checks itself](a-map-that-checks-itself.md) | How a wrong map is noticed without truth. |
| 8 | [One estimator for the map from ties](one-estimator.md) | How a quiet forest is calibrated from phone fixes. |
| 9 | [Time as an interval](time-as-an-interval.md) | Why each line has bounds on its time. |
| 10 | [One log, and a ledger that decides](one-log.md) | Why every node gives the same answers. |
| 11 | [Rejoining](rejoining.md) | Why a replica never votes from a disk that may be old, and what that costs. |
| 12 | [Takeover](takeover.md) | How a lost machine stalls the feed for under a second. |
| 13 | [Many writers of one feed](many-writers.md) | How locating is sharded while the feed keeps one order. |
| 14 | [Calibrating by district](districts.md) | How calibration is sharded, and the maps are stitched. |
| 15 | [Where a province's time goes](where-the-time-goes.md) | What limits the largest site. |

## All design decisions

- [Measuring a bend from the residuals](a-bend-from-residuals.md)
- [A cold start by districts on a third of a core](a-cheap-cold-start.md)
- [A province's cold start on full machines](a-cold-start-on-full-machines.md)
- [A delay for each link](a-delay-for-each-link.md)
- [A lighter locator](a-lighter-locator.md)
- [A map that checks itself](a-map-that-checks-itself.md)
- [A margin for a hinge](a-margin-for-a-hinge.md)
- [A node, item by item](a-node-by-the-entry.md)
- [A part reads only its own past](a-parts-own-past.md)
- [A quiet reserve](a-quiet-reserve.md)
- [A second map: what may end a frame](a-second-map.md)
- [The cost of a settled calibrator](a-settled-calibrator.md)
- [A district that shifts among detectors that are often dead](a-shift-among-deaf-detectors.md)
- [A sleeping calibrator](a-sleeping-calibrator.md)
- [A district's slight step shows only at its edge](a-step-that-shows-at-its-edge.md)
- [What waits has an age](ages-of-waiting-work.md)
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
- [Clients that are behind](catching-up.md)
- [Existing tests that were changed for 0.6.0](changed-tests-0.6.0.md)
- [Existing tests that were changed for the estimator and the faster data plane](changed-tests-0.8.0.md)
- [Existing tests that were changed for the speed of large sites](changed-tests-0.9.0-speed.md)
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
- [The backfill's debts as ranges](debts-as-ranges.md)
- [Deciding a sound's kind](deciding-a-sounds-kind.md)
- [How long to wait after the third report](deciding-sooner.md)
- [Delivering alerts, and holding uplinks](delivery.md)
- [From audio to reports](detector.md)
- [Noticing that replicas differ](digests-of-verdicts.md)
- [Running districts on the nodes](districts-on-nodes.md)
- [Calibrating by district, and stitching maps and time](districts.md)
- [Locating by a draft while the first map waits](drafts.md)
- [Figures of earlier releases](earlier-figures.md)
- [What `calibrated` rests on](earning-calibrated.md)
- [Ellipses that hold](ellipses.md)
- [Encrypting a stored backup's secrets](encrypting-backups.md)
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
- [Figures that the manual no longer lists](figures-of-components.md)
- [The first start, and compiling only what has changed](first-start.md)
- [Honest ellipses on a slow, growing map](frontier-ellipses.md)
- [Giving a history back whole](giving-back-whole.md)
- [Growing the map: from linked fragments to one frame](growing-the-map.md)
- [Guarded records: tokens and repeats are judged in the ledger](guarded-records.md)
- [Holding uplinks on the node's disk](held-uplinks.md)
- [Hills where no array stands](hills.md)
- [A fault of many arrays must beat every innocent reading](innocent-readings.md)
- [Joining two parts across a thin strip](joining-across-a-strip.md)
- [The ladder of sizes](ladder.md)
- [Running saws and engines](lasting-sources.md)
- [Writes that land late](late-writes.md)
- [What a map from ties may learn, and how it takes that back](learning-from-chance.md)
- [Lending idle processors, and a pause that is one](lending-idle-processors.md)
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
- [One loaded process](one-loaded-process.md)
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
- [When a copy counts](proving-a-copy.md)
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
- [Shipping compiled code](shipping-compiled-code.md)
- [Shots beyond the rim](shots-beyond-the-rim.md)
- [Telling of a shot that nothing can locate](shots-with-no-position.md)
- [A simulator that the estimator cannot flatter](simulator.md)
- [Aircraft and lightning: the last stray lines](sky.md)
- [Nobody waits for a slow machine](slow-machines.md)
- [Slumps, and faults that are slight but do harm](slumps-and-slight-faults.md)
- [Whether a site's memory levels off](soak.md)
- [Solving the stretch round a step again](solving-a-stretch-again.md)
- [What the calibrator spends, and how a long solve stopped holding it up](solving-less.md)
- [The ellipses of birds' songs](songs.md)
- [A spare takes a dead replica's place](spares.md)
- [Standbys that are there when needed, and a quick first plan](standbys-when-needed.md)
- [Standbys: a majority stays hot](standbys.md)
- [Starting a busy site from its fixes, and handing the map back](starting-a-busy-site-from-fixes.md)
- [Starting from a survey, and real shots through the front door](starting-from-a-survey.md)
- [Locating a quiet forest's first shot from phone fixes](starting-from-phone-fixes.md)
- [Steps between districts](steps-between-districts.md)
- [Finding a step of some clocks by its twin sounds](steps-found-by-twins.md)
- [Splitting a solve into regions, and stitching them](stitching.md)
- [The store: one log of opaque records, on etcd](store.md)
- [Scheduled backups](stored-backups.md)
- [Stragglers: a second look that costs little](stragglers.md)
- [Sweeping the past once](sweeping-the-past-once.md)
- [Alerts to real TAK servers](tak-servers.md)
- [Takeover: a hot standby, and a claim that a late heartbeat voids](takeover.md)
- [Taking a silent replica's vote](taking-a-silent-vote.md)
- [Telling a gun from a crow](telling-a-gun-from-a-crow.md)
- [Waking a ranger, and telling of problems](telling-people.md)
- [What a report costs, against the roofline](the-cost-of-a-report.md)
- [A gate on new worlds](the-gate.md)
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
- [Twelve machines, and then twenty](twelve-machines.md)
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
- [What a settled district pays, and a backfill](what-a-district-pays.md)
- [What a node pays](what-a-node-pays.md)
- [Weighing what a reboot did](what-a-reboot-did.md)
- [What a restore keeps for radios and for rangers' tools](what-a-restore-keeps-for-others.md)
- [Recording what each tool was told](what-a-tool-was-told.md)
- [Saying what else a line may be](what-else-a-line-may-be.md)
- [What reaches a phone](what-reaches-a-phone.md)
- [Where a province's time goes](where-the-time-goes.md)
- [A history is copied or replaced whole](whole-histories.md)
- [The whole feed of a large site](wide-streams.md)
- [Ellipses where sounds crowd](worst-area.md)
- [The write path on small machines](write-path.md)
- [Writing a step's lines together, and shorter chores](writing-lines-together.md)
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
