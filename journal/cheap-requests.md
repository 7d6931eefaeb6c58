# Cheap requests

A gateway keeps one request open, so its requests hold two to five reports, and a radio server's hold one. A request cost 0.65 ms, and its reports
about 0.01 ms each. Two cures were built.

| Way | What it is |
|---|---|
| The lean path | A small protocol in front of aiohttp, which parses with `httptools`. It serves plain POSTs of devices, and gives any other request's connection to aiohttp. |
| A stream | One WebSocket for each gateway, on aiohttp alone. It is in `bench/alternatives/gateway_stream.py`. |

`python -m bench.way_in` loads one node over TLS, with a token for each gateway. The figures are µs of CPU a report, for the whole process, in two rounds
on a machine whose load was 40. The ways of one column ran at the same moment. Every report was stored in each.

| | Gateways, 3,000 a second | Their wait, p50 / p99 ms | Webhook, 1,500 a second |
|---|---|---|---|
| Before | 272, 230 | 34-43 / 66-90 | 547, 455 |
| The new intake, on aiohttp | 201, 163 | 38-42 / 56-83 | 506, 456 |
| A stream | 152, 125 | 22-23 / 43-51 | not possible |
| The lean path | **146, 120** | 22-23 / 43-49 | **334, 297** |

At 200 reports a second the node already takes 0.18 core, for its entries. That is 60 µs of each figure in the first column, and 120 in the last.
Without it, a gateway's request went from about 500 µs to 140, reports included. At 3,000 uplinks a second the old code and aiohttp
fell 2 to 4 s behind, and the lean path answered within 61 ms at 0.64 core.

## The choice

The stream costs the same as the lean path, within the noise, and is a tenth of the code. But no radio server can use it, nor any gateway that exists.
So the lean path is shipped.

- **It judges nothing that is unusual.** Chunks, compression, `Expect`, an unknown token, a repeated header or a stalled body all go to aiohttp, with the bytes
  that were read. So each limit and refusal is written once, and a test compares the two ways' answers.
- **A connection cannot come back,** short of reaching into aiohttp. A gateway that once sent a backlog would stay on the slow way for good, so such a connection is closed
  after 500 requests that could have gone the lean way.
- **A head is parsed once.** The next request is compared with it, apart from its length. The token is still looked up each time. The Python client defeated this
  with a fresh `Idempotency-Key`, which reports never needed.
- **aiohttp was not all of the cost.** For gateways, the intake's own work by the request was as much: a task, three context managers, and several counters and sets.
  For webhooks, which already shared their batches, it was aiohttp.
