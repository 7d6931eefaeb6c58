# Giving a history back whole

## The problem

Release 0.8.0 gave a replaced history back by submitting its reports as new ones. Independent tests found six wrong answers
with that one cause. A report lost its second token and its first receipt, and raced its own token's revocation. A change
of ties lost its author, and tools kept incidents that the site no longer had. Three paths each had an order of their own.

The aim is now a property: the site ends as one that had both histories from the start. `tests/cluster/test_giving_back.py`
plays one random story of reports, copies, withdrawals, revocations, limits, retirements, ties and undos twice, with and
without a recovery, and compares the two. Its four seeds all fail on 0.8.0. The new code passed 50 seeds.

## Where the first receipt goes

`received_s` never falls as the id rises. Segments, retention and every search by time rest on that.

| Option | Why not, or why |
|---|---|
| Store the report with its old receipt | It breaks that order. |
| A new column | Every report would grow by 8 of 88 bytes in memory, for a case that few sites meet. |
| Derive it from `age_s` | A device states that, so a thief could date reports to before a withdrawal. |
| Judge each report once, as it is given | A withdrawal that is made or cancelled later would judge it wrongly. |
| **Runs of ids in the ledger's settings** | An ordinary report costs nothing. A withdrawal carries the few runs of ids that the two times judge differently. |

Only the last was built. The runs take 32 bytes of each node's memory for each record of the replaced history, and are never
deleted.

## Which reports a revocation bars

The first guess was that a strict order would do: reports first, and revocations last. But a recovery copies revocations
from any disk that it can read, and several replicas give at once, so the site can have a revocation before the reports
whatever one node does. It would also let withdrawn reports raise alerts until their withdrawal came. So a revocation now
records its time, what admins took away goes first, and a report is judged by its first receipt.

## What a restore is owed

A restore is a step back, so a history is owed only if it served on afterwards. That was judged from the origins in the
node's own folder, whose times are by the restoring machine's clock. The restore now leaves a note in the site's settings,
which a recovery carries on. Its time is by the median of the replicas' clocks, and is no earlier than the end of any
history that it has read. Positions alone would not do, since the machines of a lost centre are never read. The note of an
undo names the log that it puts back, which is then owed everything.

## What it costs

Giving back 100,000 reports of 2,000 arrays took 7.7, 9.6 and 9.8 s, against 7.9, 9.1 and 10.8 s for 0.8.0. The runs
alternated, with three nodes on a busy machine, and were timed from the returning node's readiness.

## Left

- A report that both histories received keeps the site's receipt, even if the other's is earlier. Changing a stored
  report's receipt would have to correct the feed and the copies that rest on it, in both directions. That was not tried.
- A lost incident is taken back and its sound is opened again under a new id, so a phone rings for both.
- A revocation that release 0.8.0 or a restore made has no time. That token's reports count only if their own history has
  the revocation too, and are otherwise stored as withdrawn.
- A token that was both issued and revoked in the other history leaves no time of issue. Its reports count, even if an admin's
  token that the site had revoked may have issued it.
