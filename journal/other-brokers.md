# Brokers other than mosquitto

The subscriber had met only mosquitto, and read nothing of a CONNACK but its code. Independent tests (by a model) then found two silent losses.

| Case | 0.7.0 | Now |
|---|---|---|
| Four nodes on RabbitMQ 4, which grants `$share/...` as an ordinary topic | 0 of 40 uplinks, and no problem | 40 of 40 |
| A broker restarts without its sessions while the site is down | 10 of 30, and no problem | 10 of 30, and a problem that names the cause |

## What a broker can do

A node offers MQTT 5, and then 3.1.1 with keep-alives of 120, 60, 30 and 10 s. It shares only if the CONNACK allows that, or under 3.1.1 if an
operator has set `copies` for The Things Stack. In any doubt it takes every uplink, which costs only CPU time.

Each connection begins again with MQTT 5. To remember the version would be quicker, but a proxy whose broker is down hangs up just as an old
broker does, and one outage would have left the node on 3.1.1 for good. A probe that the node publishes to itself would prove sharing on any
broker, but needs a right to publish, which a subscriber's account should not have.

## What a broker did not keep

Each node records the gaps in its subscription, with what the broker said at their end. A loss is listed if every running node has such a gap at
once. Comparing by group, as for QoS 0, lost: the leader ends an absent node's session on purpose, so two unrelated restarts would have been an alarm.

MQTT has no sign of a full queue, and the usual limit is only 1,000 messages.

| Sign | Why it lost or won |
|---|---|
| Gaps in LoRaWAN's frame counters | Radios lose frames all the time, and the counters would have to outlast a restart. |
| Any backlog of 1,000 or more | An operator who had raised the limit would get an alarm after every outage. |
| **A backlog of a round size, or up to 2% of its leading power of ten more** | Limits are round. About one other backlog in fifty, of those over 100, gives a false alarm. |

Under MQTT 3.1.1 the backlog comes after the subscription is answered, so [its end is found by the stamps](bugs/full-queue-unreported-under-3-1-1.md).
It misses a limit that is not round, or is in bytes.

## A node that is cut off

Such a node acknowledged from its one disk. Simply to withhold the acknowledgement would lose more: a broker sends only a window of messages
ahead, which is 10 to 32 on several, and then drops what overflows its queue. So the node also opens its spare connection, at QoS 0, which has
no window. Its disk gets every uplink as before, and the broker keeps as many second copies as it can. If no spare opens within 2 s, the node
acknowledges as it used to.
