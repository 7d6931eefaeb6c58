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

The figures follow below.

## Not built

- **Standbys that rest until the holder is suspected.** A cold core costs 8 µs a report where a warm one costs 21, so this would save a tenth of the site's CPU time. But its takeover is 0.5 s longer, and it has forgotten the saws and spots of the last half minute.
  Every election in etcd also makes all holders suspect, and all standbys would then read six seconds at once.
- **Standbys that take epochs late.** That would save a further 3% of the cores in a site's first minutes. A takeover would then wait for an epoch, or lead by an older one than its predecessor.
