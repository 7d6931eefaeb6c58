# Waking a ranger, and telling of problems

**The problem.** Alerts went only to systems, all of them to every table: a peak sent 1,375 in three minutes. A site could be broken for days
with nobody told, unless it had Prometheus.

| Choice | Why, and what lost |
|---|---|
| Each Apprise URL is a tool of its own | Apprise reports one result for all its URLs. With one queue for a table, a dead phone would make the others ring every 30 s. |
| A message is followed up only if it would mislead | A map can be redrawn 34 times in an hour of sawing, but a phone cannot ring so often. |
| Filters decide only the opening | Otherwise a shot that is corrected out of a section would stay wrong there for ever. |
| A sound is in every section that its ellipse may reach, and with no ties in all | By its centre alone, a shot on a border would wake the wrong ranger half the time, and an untied site nobody. |
| `hours` go by when the sound was published | By the time of sending, a correction at dusk would open the whole day's incidents. |
| A flood is counted from the records | A count of its own could be lost or doubled in a takeover. |
| One problem for each cause, told again when it has grown by half | One for each region is 300 messages when a backhaul fails. One with no repeat lets a single dead array hide the next fifty. A list of those already told does not fit a value of the log. |
| A problem must last, and must be over for as long | An `unconfirmed` region comes and goes with the forest's traffic. |
| Disks and certificates are not a node's `faults` | A node with a fault counts as not ready, which a warning three weeks ahead must not cause. |

**A mistake.** Making a correction's scheduling lazy, to spare the event loop, let 5,000 waiting openings take the corrections' turns.
`test_a_correction_passes_a_backlog_that_fills_the_queue` caught it. An opening that is still to come is now left out of a correction.

**Left.** A site with no majority cannot send anything, so something outside must run `soundfix status`. A problem's wait starts again with each new leader.
The Grafana dashboard has been checked against the nodes' metrics, but has not been opened in Grafana.
