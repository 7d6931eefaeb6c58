# Saying `healthy` and `calibrated` only on evidence

**Problem.** Both words meant "no fault has been proved". So a site without heartbeats stayed `healthy` through a whole outage, a region whose
stand-in clocks had all been withheld stayed `healthy` with no line at all, and an array that was carried out of earshot stayed `calibrated` for up to ten minutes.
[The earlier attempt](bugs/r64-whole-site-outage-unmarked.md) failed because it had only `degraded` to say, and a quiet forest gives the same input as an outage.

**Decision.** A third answer, `unconfirmed`, says exactly what is known: nothing. It changes no line and withholds nothing, so a false one costs little.

| What | Evidence that is asked for | Code |
|---|---|---|
| An array delivers | Its heartbeats; or a report within five of the gaps that a random moment falls in, from 20 s to an hour; and the same of the whole site's reports together | `site/health/reachability.py` |
| A region works | Most arrays deliver, have clocks that read them, and have not been off for long since a sound bore them out | `site/health/regions.py` |
| An array is in its place | It has not missed 14 nats' worth of distinct spots since it last heard a sound | `calibrate/validate/confirmation.py` |

## Options

- **Each array's own habit alone** did not mark a site whose 49 arrays each reported every 10 s: that takes 100 s. The same rule on the site's pooled reports takes 20 s.
- **Putting silence into the epoch** was dropped on paper. A recording that has ended, and a forest at night, would end with no array `calibrated`, which programs take for a
  lost map, and a quiet site would store epochs for nothing. An epoch stays as it is, and `?live=true` lays the present over it.
- **Counting only near misses,** ten distinct spots that were nearer than their hearers' mean range, reached 9 after 130 s at 0.3 sounds a second. Weighing every miss by its
  chance of being heard passes within 120 s. No well array was marked for misses in one 500 s world each of `fernmoor`, `grove`, `mountains`, `offpeak` and `rain`.
- **Calling every provisional array with under ten sounds `unconfirmed`** caught the array of `camps` 41004 that was 312 m out, but also up to 26 right ones of 162, and put off
  the cold start of `offpeak` by about 15 s. Asking that it has also missed 2 nats catches that array from its first epoch, and at most one right one at a time.
- **A cold start whose arrays die** keeps the state `calibrating`, since programs wait for that word to go. Its reason changes.
