# A second look made a lasting source of several birds

- **Found by:** `bench.quiet_conditions`, condition `thin-chorus`, seeds 3000 and 3002.
- **How it showed:** Hours after a new site's dawn chorus, each world got a `lasting` or `moving` line of kind `other`, with nine reports and a semi-major of 277 m.
- **Cause:** The first shots gave the arrays rough headings, and the backfill then read the chorus again. Each array has a bird that sings again and again from one side, and some of those rough rays crossed.
- **Fix:** Where clocks rest on receipts, a second look begins no run of kind `other` with a sigma of over 70 m. Both ghosts are gone. Live lines, and those of saws, are as before.
- **Cost:** A far engine in such a site's backlog gets no position.
- **Test:** `test_a_second_look_makes_no_run_of_a_dawn_chorus`.
- **Open:** If the birds' reports are mostly called saws, the same run is still made, and brings a false alert 14 hours late. That was seed 7007.
  Extending the rule to saws was not tried. It would keep a real saw in a backlog from its position.
  Seed 7017 has a run of kind `other` that is sharper than the rule's limit. Of the five ghosts in 20 new worlds, these two remain.
  Seed 8013 has 11 such lines of kind `other`, with semi-majors of 41 to 155 m. It had 15 at commit 472cb4e9. In ten of them, at least half of the reports are of birds that perch within 65 m of one spot,
  and the rest are of birds up to 1 km away. So their rays cross sharply, and the rule does not apply. That seed is an expected failure.

## Tried and left out: ask how far the sound carries

The locator's guard against a chorus comes too late in a second look, which reads only seconds. At the first lines of the false runs of seed 8013, `chorus` was 0 in all but one.

The run's fitted loudness does not tell birds from engines. False runs began at 0.4 to 1.0, and real ones at 0.4 to 1.6.

The arrays at middle range tell more. Few of those 230 to 750 m from the birds are members, while arrays all round report birds of their own.
So the attempt drops a second look's line of kind `other` if under a fifth of the listening arrays at 0.35 to 1.15 half ranges are members, and over a fifth of the other arrays beyond 0.35 have reported within 16 s.
It applies only where clocks rest on receipts. Its code and test are in [a patch](birds-make-a-vague-run.patch) against commit 698fea01.

| `thin-chorus` seed | Ghosts before | Rule on a run's first line | Rule on every line |
| ------------------ | ------------- | -------------------------- | ------------------ |
| 8013               | 11            | 6                          | 2                  |
| 7017               | 1             | 0                          | 0                  |
| 7007, called a saw | 1             | 1                          | not run            |

The limits were chosen on these same seeds, and the gain was not measured on fresh ones. The rule on first lines does less, since a run that slips through once keeps all its later lines.

The rule on every line was also run on 32 worlds with real saws or engines, 24 of them fresh, some with an outage, drizzle or a chorus. In 28 the feed was the same byte for byte.
In the other four, real sources lost 8 lines between them, and gained 2 of kind `chainsaw`. The 32 worlds had 126 lines of kind `other` before. In seed 9103, one real source lost both of its located lines.
The four are `motorbikes+outage` seeds 9103 and 9211 and `motorbikes+saws+outage` seed 9233, each after one calm day, and `motorbikes+saws` seed 9221 with none. Each ran for one day.
The rule on first lines changed none of the 8 worlds that are not fresh, and was not run on the 24.

It was left out because it takes lines from real engines in a backlog, removes no false alert, and leaves the expected failure failing.
It must not be extended to saws as it is. In `saws+outage` seed 1, by a count made afterwards, it would have refused 33 of the 340 lines that second looks proposed.

Not tried: letting a second look learn the chorus from the minute before its window. That would address the cause, and would cover birds that are called saws.

The one ghost of seed 8007 is probably not of birds. It is of kind `gunshot`, from three arrays, and no array beyond 900 m reported within 8 s of it. It resembles [a volley's run](volley-leftovers-become-a-run.md).

**Since.** A second look now reads the minute before, and seed 8013 has no such run. See [what else a line may be](../what-else-a-line-may-be.md).

**Open again.** With [the estimator's map](../one-estimator.md), seed 8013 has two such lines. Slight changes to the map's sigmas make them come and go, so the guard is at its limit there.

**Closed.** Those lines now [say that they may be noise](../young-maps.md#noise).
