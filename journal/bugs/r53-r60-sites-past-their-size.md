# Slowness on sites far larger than Fernmoor (open)

- **Found by** the project's own records: [scale](../scale.md), [crews](../crews.md), [takeover](../takeover.md).
- **Not fixed.** None of these loses or spoils anything. They were read, and none was measured again or tried in code.

| Fault | Cause | Why it stays | Test that is expected to fail |
|---|---|---|---|
| A leader that reaches neither node of a part leaves it to the backfill for 20 s. Sites under 10,000 reports a second have no parts. | Such nodes look overloaded. | Replacing silent nodes sooner broke overloaded sites. Telling the two apart needs a ping between nodes. | `tests/site/test_chair.py`: `test_a_crew_that_only_the_leader_cannot_reach_is_replaced_within_seconds` |
| 40,000 arrays overwhelm three machines, and 60,000 five. At 20,000, processes pass 2 GB. | The only limit is 200,000 names. | What holds depends on the machines and the traffic. A fixed count would refuse, and so lose, the reports of a quiet site that works. An overwhelmed node does answer 429. | `tests/cluster/test_intake.py`: `test_three_nodes_refuse_a_site_of_the_40_000_arrays_that_overwhelm_them` |
| Stalls of 1.2 to 1.3 s with two of five nodes silent, or on 13,000 arrays. | A client may wait for two nodes in turn. | It is speed. | None: it would have to time something. |
| In 2 of 160 failures of etcd's leader, other nodes refused for 0.8 s. | Not known. | | None: it does not repeat. |
