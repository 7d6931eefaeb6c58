# What waits has an age

## The problem

A webhook that answered in 0.3 s lacked 251 of 593 gunshots, and 918 of 1,000 resumed clients stayed 40 s behind. Nothing
had failed, so `status` showed nothing. The length of a queue cannot tell a burst from a backlog, but its oldest item's age can.

## What is measured

| Work | Its age | What is left out, and why |
|---|---|---|
| A tool's alerts | The time since the oldest became due. A new leader takes an opening's from its record. | The planned gap between updates, and corrections of incidents over a day old. |
| A feed stream | The age of its next line, but no more than the time for which it has waited for the node. | Time spent waiting for the client, since one slow phone would otherwise be a standing problem. |

Either is a problem at 30 s. A late tool uses the key of a failing one, so a tool that is now one and now the other is one
problem, and one notice.

## Keeping up

The options that lost were rejected by reasoning, and were not built.

| Problem | Chosen | Rejected |
|---|---|---|
| A slow tool | Gunshots go before updates, with 32 calls of their own. The webhook above then lacked 0 of 572, and was listed as a problem. | Sending the oldest first would make every gunshot late. More calls of every kind would load a struggling server with routine updates. |
| A crowd that resumes | Each batch that is written out is kept, with the cursors that it spans, for streams of the same filter and role. Of 1,000 clients, none was then behind after 70 s. | Pages at round cursors leave each client its own last page to write out. Serving the nearest to the end first does not lessen the work, though it would help a crowd of different filters. |
| A slow disk under the leader | The time of an archive's writes counts toward [lagging](slow-machines.md). Alerts then left after 0.1 s (median), and not 3.8 s. | Drafting alerts from the lines in memory would be a second way to work out an incident, and queries would stay slow. |

A first try at the crowd's memory shared a copy only among clients with the very same cursor. Real crowds differ by a few
lines, so the copy is now per filter.

Each figure is of one run, on a machine that was busy with other work.
