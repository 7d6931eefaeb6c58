# Alerts to real TAK servers

The stand-in that the connector was tested against had been written from ATAK's importers, and knew nothing of what servers do in between.
Two real servers showed two faults. Each row is five like shots sent at once, one of them then retracted, as a ranger's client saw it.

| | OpenTAKServer 1.7.14: on the map | taky 0.10: replayed to a latecomer |
|---|---|---|
| Release 0.3.0 | 0 of 5 | 5, the retracted one among them |
| A greeting, a ping, and a marker that withdraws | 5 of 5, and 4 after the retraction | 4 |

**OpenTAKServer** takes the first event with a `<contact>` for the sender's own device. Its callsign must be unique, so a second "Gunshot,
within 21 m" failed. When the connection ends it tells every client to delete that device, which was the marker. It also forks a process and builds
its application for each connection, which took 0.6 s here, so the old wait of 0.3 s ended before anything was read. That is why none arrived, where
a faster server had delivered one.

**taky** keeps every marker until it is stale, and heeds no deletion. An update that is already stale is ignored, and the old marker stays.

| Option | For | Against |
|---|---|---|
| One lasting connection | No process for each alert. | A dead one swallows writes for minutes, so every alert would need its pong, and a plain listener gives none. OpenTAKServer drops an event that is split between two reads, which a backlog on one connection would cause. Not built. |
| **A connection for each alert, with a greeting and a ping** | The handshake shows that the server is there, and the pong that it has read the alert. | 0.9 s an alert on OpenTAKServer, eight at a time. |

The greeting has the type of a pong, because no map draws one. A friendly unit at 0° N, 0° E would have shown for a moment on every map.

The withdrawal is sent twice, stale after 300 s and then after 3 s. With only the short one, a server whose clock is 3 s ahead would ignore it and keep the
ghost for four hours. With only the long one, latecomers would see it for five minutes.

## Rangers' edits

An update replaced a ranger's edit, because CoT's stream cannot be asked anything. But the servers' web API can.

| Option | Why it lost |
|---|---|
| `GET /Marti/api/cot/xml/UID`, the first plan | OpenTAKServer's source answers that with the first row that it finds, which is our own opening. And an edit that one blind update had replaced would be gone for good. |
| Listen on a lasting connection | It misses whatever is shared during a failover or a break. |
| Never update a marker | A false position would stand. |
| Digests of what was sent, in the log, as for EarthRanger | A restore takes them back, and our own later positions would then pass for a ranger's. |

**Chosen.** The whole history is read, at `/all`, and each marker states its own fields in a `<soundfix>` detail. A value that no version
states is a ranger's. That needs no order of versions, so a phone's wrong clock does no harm. It costs one request an update, and up to 3 s
when the API is silent. An edit that a ranger undoes comes back. This has met no real server: the stand-in follows OpenTAKServer's source.
