# An array's gateway, battery and state, and how long an operator waits for them

**The problem.** The list of arrays had no gateway, no battery and no time for its state. Reading the code also showed that each request made a line for
every array of a new epoch, and that the operator's panel waited for all of them. That version was not timed at 260,000 arrays.

**Where the hints are kept.** Only the last of these was built.
1. In every stored report. That pays for a value in each report, although it changes once in days.
2. In the marks that the ledger stores every 250,000 reports. A restart would lose the changes since, because no stored report has them.
3. With numbered gateways. Firmware that prints a counter in the name would fill that list for good.
4. Once for each array, with changes in the record of reports and in the archive's table `hints`. Finding the changes costs 0.04 µs of CPU a report
   with no hints, 0.28 µs with a gateway, and 0.56 µs with a battery too.

A battery must move by 2% or 0.03 V, and a LoRaWAN array keeps a gateway that still hears it. Otherwise nearly every report would carry a change.

**Wrong guesses.** A backlog's old battery was first kept out by taking hints only from reports that the ledger calls new. But a backlog that
fills a gap is new too, so the rule is now its age. The record's sixteenth field also changed its MessagePack header, which `kind_of` read by position.

**Since when.** The calibrator's process compares each epoch with the one before, so every node gives the same time. Searching old epochs would cost one
unpacking for each.

**The waits,** by `bench/ranger_tools.py`, one run each on a busy machine. `docs/map.md` has the present table.

| Change | Before | After |
|---|---|---|
| Coverage is counted in typed arrays, and crowded arrays are thinned. The two were measured together, at 260,000 arrays. | The map was whole after 20 s. | 11 s |
| A line on the terminal while a command loads or waits | `status` was silent for 3.1 s at 20,000 arrays, and `test-alert` for 2.4 s at 800. | 0.6 s |
| A summary with no end stops at the time of the request. | 72 s at 20,000 arrays | 56 s, which may be noise |

**Left.** A summary reads every incident at low priority, so a month of a large site takes too long. It needs counts that the archive keeps as it writes.
