# What reaches a phone

**The problem.** The [outbox](what-a-tool-was-told.md) was built to make a map converge, and phones were exceptions to it. Independent tests (by a model)
showed seven ways in which a phone missed a gunshot, rang in vain, or ended with a false message. They came from three confusions.

| Confused | Now |
|---|---|
| Seen with sent | A phone's record keeps what was last tried and what was quoted. Its age is that of its newest sound. |
| Waiting with sent | Only an opening that has arrived counts toward a limit, and only toward its own table's. |
| Refused with unanswered | A refusal is taken back from the record. Anything else may land, so a later message that contradicts it is repeated. |

## A gunshot past the limit

| Option | With a limit of 10, the eleventh shot in ten minutes |
|---|---|
| Count by table and kind | It is lost. |
| List positions in the summing-up message | It waits one to ten minutes, and each position listed would need its own corrections. |
| **A gunshot of the last ten minutes is never folded** | It goes at once. |

The cost is that nothing bounds a phone's messages while shots are being fired: 200 at once are 200 messages, where they were 11. `sections`, `hours` and
`max_ellipse_m` still apply. The limit still folds saws, and the gunshots of a backlog or an outage.

## Telling a refusal

Apprise returns only true or false. The time that a failure took does not tell, since a silent name server takes as long as a silent gateway. So a filter on
its log reads the exception being handled, or the status in the message. Only a connection that was never made, a 4xx and a 503 are refusals. If Apprise
changes its words, failures count as unanswered, which costs repeats and loses nothing.

**A wrong guess.** With `async_mode=False`, Apprise was thought to call on the caller's thread. Release 2.5 uses one pool of 32 threads for all URLs unless
`service_timeout` is 0. The filter saw nothing, and that showed how gateways that hang could have held up every other phone.

## How often to repeat

A fixed number of unanswered tries would lose a shot whenever a gateway hung for longer than they last. So the tries never stop within a day, but each rest is
twice the time that the message has been failing. A gateway that delivers and never answers then rings a phone at most 6 times in the first hour, where it rang 15 times.
The cost is that after a gateway has hung for ten minutes, a waiting alert can take twenty more, unless any other message arrives first.

Maps are sent an incident in doubt again without end. That would ring a phone for days, so it gets two repeats, and a message that lands over five minutes
after its correction still stands. Nothing that soundfix can see tells it of such a landing.
