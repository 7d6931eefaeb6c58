# Delivering alerts, and holding uplinks

## The problem

The feed has three lines for a typical sound, and a saw makes a sound every few seconds for an hour. A ranger wants one
thing on the map, at once, kept right, and gone if it was a ghost. The tool may be down for a day, and the leader may die
between sending a message and noting that it did. No tool can join our transaction.

## What is stored

These were weighed on paper, and only the last was built.

| Option | Fault |
|---|---|
| A cursor, and a message for each line | An hour of sawing is thousands of messages. After an outage the ghosts are sent and then retracted, and a live shot waits behind them all. |
| Each message in the log before it is sent | Resends are exact, but each alert waits for a write, and the queue grows with the outage. |
| Only the cursor before the oldest unsent line | One incident that a tool always refuses pins it, and each failover then resends days of alerts. |
| **A cursor, and the names of the incidents owed** | A resent opening may say more than the first, under the same id. |

An alert is made from the archive when its turn comes, so an incident costs 15 bytes however long it waits, and one that
was retracted meanwhile is never sent. The last option's fault is mended by following a doubtful opening with an update.
`test_outbox.py` checks, over random losses, lost acknowledgements and takeovers, that a receiver ends with the truth.

Sending is at least once, so each tool needs a way to see one incident:

| Tool | How |
|---|---|
| Webhook | The opening's id is `INCIDENT-opened`. |
| Cursor on Target | The uid is the incident's, and a later event replaces an earlier. |
| EarthRanger | The event's id is a hash of the incident's. |

## What reading EarthRanger's source changed

- I had planned on `external_event_id`, which makes a second create fail with 409. That error does not give the first
  event's id, so after a lost answer the event could never be revised or retracted. It also needs an event source to be set
  up. The model's `id` is an editable field that the serializer lists, so a client can choose it. **This is read from the
  source and has not been seen on a live server.** If a server ignored our id, each update would make a new event.
- The routes match only version 4 UUIDs, so the natural `uuid5` would have given 404 on every update.
- Details that the event type's schema lacks are dropped without a word. So the title carries the count and the radius.

Read: `das/activity/{urls.py,models.py,serializers/events.py,serializers/event_details.py,views/events/base.py}` in
PADAS/er-server; ATAK's `DrawingEllipseImporter.java` and `CotDeleteImporter.java`; ChirpStack's `integration.proto` and
`integration/http.rs`. The Things Stack's envelope is from copies of its manual's example.

## Cursor on Target has no acknowledgement

A long-lived connection is usual, but one whose far end has vanished takes writes for minutes, and those alerts would count
as sent. A connection for each alert costs a handshake, and proves that the server is there. It then waits 0.3 s, because
TLS 1.3 refuses a client's certificate only after the client has finished its handshake.

## Uplinks

The radio servers do not resend, so a node holds what the log cannot take. A queue on disk would survive a restart too, but
would be a second store with its own format and its own full disk, for a case that needs the majority lost **and** every
node restarted. A shared MQTT subscription would save the repeats, but gives each uplink to one node, which may be the one
that is dying. (The queue on disk came later: see [held-uplinks](held-uplinks.md).)

At QoS 1 the broker does resend, but aiomqtt acknowledges on receipt, so a node that crashed lost what it held. The library
under it, paho, can acknowledge later, and the node now does so in order, once the reports are durable. That alone would have
traded one loss for another: mosquitto sends 20 unacknowledged messages and by default queues 1,000 more, where a node used
to hold 200,000 reports through an outage of the log. So the node speaks MQTT 5 and asks for a window of 65,535. The test holds
1,200 uplinks, stops the node, and finds them all after a restart.

## Measured

One run, on a shared machine: three nodes, `grove` seed 1000 for 150 s through mosquitto, four tools of which one always
hung, and the leader killed at 120 s.

| | |
|---|---|
| Distinct reports sent, and stored | 4,721 and 4,721, from 4,941 uplinks to each node |
| Incidents at the end | 58 in the service, in the webhook receiver, in EarthRanger's stand-in and on the TAK map |
| Webhook messages | 60 openings, 33 updates, 2 retractions, and no repeat |
| From a prompt line's `published` to its webhook | median 39 ms before the kill and 34 ms after; at most 89 ms (23 alerts) |

With a scripted feed of 90 lines and 10 new incidents a second, four tools raised the leader's event loop from 7% busy to 21%.
