# Standbys that are there when needed, and a quick first plan

## The problem

A traced run of 130,000 arrays on twelve machines had 61, 97.7, 96.0 and 99.85% of its sounds on time by half minute, and lost its leader in the third.
`python -m bench.core_trace` draws each core second by second. Warm takeovers were quick, and holders took 0.43 to 0.59 of a core. What went wrong was around them.

| What the trace showed | Cause | Change |
|---|---|---|
| The first plan came 21 s after the leader's term began, and its second step 12 s later, under load. | Every node began a standby of the whole site, for 4 s and 1.5 GB each. The planner waits for all nodes. | For a minute, no node stands by for an uncut site of over 40,000 arrays. |
| The leader's core stayed up to 29 s late, and heard of that second step 23 s after it was committed. | A step read one socket's worth of messages, and the rest waited in the node. So skipping gained nothing, and was given up. | A core whose messages are 2 s old reads them all first. |
| That core then kept 2.1 GB. | Its ended term held the whole site's tables in a cycle. | It collects once after losing most of its ground. |
| Most standbys were cold for 30 to 60 s of the two minutes. The leader's went cold just as the leader was lost. | One moment in which a holder was a second late stopped its node's standbys for 30 s. A loss makes such moments everywhere. | They stop only after 5 s of that. Until then they only say that they are not ready, for 10 s, so that no part moves to them. |
| The leader's part was silent for 4 s. | It went to a node that had no core for it, though another had a cold one. The likely reason is that its standby was being moved. | Among nodes that are not ready, the one that is leaving claims first. |
| Standbys began 10 to 40 s after they were placed. | They waited up to 30 s for any late core of their node. | They wait 10 s at most. |
| Making epochs ready was 13.5% of the cores' samples. | A part composed all the districts that it touches, which have three times its arrays. | It composes its own arrays, and the first of each region. |
| Reading the ledger's state was 3.8%. | It unpacked every part's checkpoint and regions twice a second. | It unpacks those that have changed. |

Two changes came from reading. A holder that got half a processor never gave way, as the rule asked for under 40%. It now does if its machine's timers are plainly later than its standby's.
And after a loss no work is moved for evenness for 20 s, since the measured times are then those of catching up.

A machine's first holder also compiled three small kernels in its first steps, for up to 2 s. Standbys never call them, and `soundfix compile` had missed them. A test now demands every kernel under `site/`.

## What it gained

The same site ran again on twelve machines. That run had much else that was new, quieter hosts and 5 s more to start in, so what each change gains is not known.

| | Before | After |
|---|---|---|
| From the leader's term to the site's last plan | 33 s | 4.3 s |
| Parts that changed holders, but for the loss | 8 | 1 |
| Standbys that were ever cold | most | none |
| The longest silence of a new holder's core | 4.0 s | under 0.5 s |
| A holder's CPU time; a standby's, in cores | 0.36 to 0.59; 0.16 to 0.25 | 0.30 to 0.45; 0.11 to 0.17 |

That run showed one more cost. A site that is cut by regions takes 2 s to survey, and the leader did so every 6 s, for a third of a core.
Unless a part is too full, or there are new districts or arrays, surveys now take a twenty-fifth.

## The reserve on twenty machines

In a traced run of 260,000 arrays the plan came 12 s after the leader's term began, well before the load. No standby stayed cold, and most holders kept within a second. The site failed at its nodes and its log, where an append took 0.3 s.
Two things in the placing made that worse. Neither change was measured at that size.

| What the trace showed | Change |
|---|---|
| Three of the five replicas were the fullest machines. Seats are placed on an idle site, before etcd's 0.3 to 0.5 of a core shows. | Where most nodes are no replicas, a quarter of each replica's spare cores is set aside. |
| One of them took back two parts that it had been too slow for, within a second of inheriting the leader's. All three were then 1 to 2 s late for 45 s. | A node takes no part from a plainly quicker machine. On full machines it also takes none for 30 s after it has inherited one. |

A warm standby also locates by itself what its holder has not passed in 1.5 s, at three times the cost. By that run's profile this was about an eighth of the cores' time, just when the machines had none.
A false suspicion did the same for 1.5 s, and now does so only until the holder's next line. Keeping reports back for longer would leave no standby ready to relieve a late holder.
Running standbys below holders may be the better cure. It could not be tried on such machines, and a starved standby makes a slow takeover, so it was left.

Minutes after that run's load, corrections of misread events still made steps of 1 to 3 s. Probably they read the feed round late reports' receipts at once, but the trace's stacks were too short to show it. See [the bug's entry](bugs/a-backlog-silenced-its-holder.md).

## The size of a part

We meant to make parts smaller, so that a holder stays on time on a machine at 55% of its speed. That needs 0.45 of a core or less, which holders now meet at 8,000 arrays.
Parts of 6,500 would add about 2% in margins. They would also add ten cores and five backfills to that site, or by reckoning 4 µs a report. So the size stays.
A part still splits only at 0.7 of a core, since a new plan under load costs every core an epoch, and the gainers a sweep.

## Not built

- **Standbys that rest until the holder is suspected.** A cold core costs 8 µs a report where a warm one costs 21, so this would save a tenth of the site's CPU time. But its takeover is 0.5 s longer, and it has forgotten the saws and spots of the last half minute.
  Every election in etcd also makes all holders suspect, and all standbys would then read six seconds at once.
- **Standbys that take epochs late.** That would save a further 3% of the cores in a site's first minutes. A takeover would then wait for an epoch, or lead by an older one than its predecessor.
