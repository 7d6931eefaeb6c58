# Slowness on sites far larger than Fernmoor (open)

- **Found by** the project's own records: [scale](../scale.md), [crews](../crews.md), [takeover](../takeover.md).
- **Not fixed.** None of these loses or spoils anything. They were read, and none was measured again or tried in code.
- **Fixed since:** [a site past its capacity](r57-overload-collapses-the-site.md), and [a crew that is cut off](r54-crew-cut-off-from-the-leader.md).

| Fault | Cause | Why it stays | Test that is expected to fail |
|---|---|---|---|
| At 20,000 arrays, processes pass 2 GB. | Each part's locator has room for every array. | It is bounded, and `docs/sizing.md` asks for 16 GB. | None. |
| Stalls of 1.2 to 1.3 s with two of five nodes silent, or on 13,000 arrays. | A client may wait for two nodes in turn. | It is speed. | None: it would have to time something. |
| In 2 of 160 failures of etcd's leader, other nodes refused for 0.8 s. | Not known. | | None: it does not repeat. |
