# Making every resend progress

## The flood limit

An array is charged for reports when they are stored, and counted meanwhile for those on their way. The options that lost:

- **Charge on entry and refund.** Each way out of three lanes needs its refund, a cancelled request included.
- **Charge nobody for a request that gets 429.** The other arrays are stored, so one flooding name would lift their limit.
- **Say which arrays must wait.** It helps only new clients. The node's own hold of uplinks does use it.

A backlog keeps its array at the limit for as long as it drains, so live reports are judged by a bucket that only they fill.
A backlog is judged by one that both fill. The lasting rate stays 100 a second, and the burst can be twice 10,000.

## A slow link

Timing silence would be best, but the client sees only what it has handed to the kernel or a proxy, which may be the whole
body. So a body is given time by its size, and a batch that still gets no answer is halved. Shrinking after any slow answer
lost: a busy node would push backlogs into the live lane, which takes requests of 100. Zipping only moves the limit.

## The index by boot

Indexing every report by array and boot would cost a large, quiet site more than its reports do. A report that comes within
an hour of its time needs none, since it lies in a chunk begun no later than that. The index has new tables and no new
format number, so 0.4.0 opens the archive and leaves the index behind, and a newer node catches it up.

Clocks that start at the same *future* time in every boot are not helped. A request of 101 to 1,000 live reports from clocks
at 1970 still goes in the backlog's lane: by its arrays' last reports it cannot be told from a backlog that is draining.
