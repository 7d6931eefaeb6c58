# MQTT on a large site

Every node took every uplink, and one node could take only about 1,200 a second. The park needs 15,000.

## A cheap message

aiomqtt ran on a thread of its own, since uvloop missed its socket's errors. paho under it reads a packet with three or more system calls, and each message and each
acknowledgement crossed between two threads that share Python's lock. No other library was measured. A subscriber needs few kinds of packet,
so `connectors/mqtt_link.py` now reads them itself, on the node's loop, and acknowledges many in one write. paho still encodes the properties and names the refusals.

The rest of an uplink's way was trimmed with it. Its frame had been decoded twice, each absent hint raised an exception, and a batch held 250 uplinks at most.

| `python -m bench.way_in mqtt`: one node, TLS, QoS 1, a machine whose load was 40 | Before | After |
|---|---|---|
| 1,000 uplinks a second | 0.63, 0.69 core | 0.41, 0.42 core, much of it for the log's entries |
| 3,000 | 0.92 core, and under half stored in time | |
| 15,000 | | 0.80 to 0.89 core in three runs, all stored: 47 to 56 µs each |

What remains has no peak: reading the envelope is a seventh, and the frame, the hold, the record and the link a tenth or less each.
That leaves a node of the park little slack on so busy a machine. The whole park has not been run by MQTT.

## Sharing

| Option | A node's share, of twelve | When one node is dead or paused |
|---|---|---|
| Every node subscribes | All | Nothing is lost or late. |
| One shared subscription | A twelfth | Its share is lost at QoS 0. At QoS 1 it waits for that node, since brokers go on dealing to a lasting session. |
| **One more group than the failures to survive** | A sixth, with three replicas | Another group has each uplink. |
| Every node reads all, and works only on some devices | All the bytes | A node whose own link to the broker is down leaves a gap that nobody sees. Not built. |

Three nodes in two groups leave one node with everything, so there the default stays that all take all. That also keeps the uplinks of a site with one node left.
A spare connection, and a node whose shared subscription is refused, take everything.

Five nodes in three groups stored all 55,466 uplinks of 1,200 arrays, once each, with the leader's machine frozen halfway and no resending
(`python -m bench.park local DIR --nodes 5 --arrays 1200 --via mqtt --lose-at 25`). Only mosquitto has been tried.

## The whole park

The first try measured the player. aiomqtt took about 300 µs a message, so three players sent only 11,000 a second. The player
now publishes through `Link`, still with one uplink to a message.

Reading the node's side showed two limits that `bench.way_in` hides, since its log answers in 12 ms.

| Limit | Change |
|---|---|
| A sender had one batch of 1,000 on its way, which is under the park's rate once a write takes 67 ms. | It may have eight. |
| An uplink that waited 0.1 s went to the disk, with a statement for each row. So a busy node gave itself more work. | It waits four times as long while the log takes others, and a statement has 500 rows. |

Reading the socket every 5 ms, and some trimming, brought only 47 µs down to 44 (`bench.way_in mqtt --rate 15000 --arrays 20000 --no-tls`,
one run each). The guess that waking for each message was most of the cost was wrong. By `perf`, 72% of it is the interpreter, with no peak.

The park then ran once from its true calibration, at 18,000 uplinks a second. Its three nodes, the broker, the players and
200 clients shared eight cores. The node that led etcd was frozen at 65 s. Each node's own process took about 0.75 of a core.

| From | Within 2 s | Median wait; slowest 1% |
|---|---|---|
| 0 s, while the site was cut into parts | 85.9% | 1,125 ms; never |
| 30 s | 99.9% | 317; 939 ms |
| 60 s, with the loss | 80.8% | 1,022; 3,404 ms |

All 1,616,529 reports were stored once. The waits miss their targets, and a core half as fast could not take every uplink.
Five or more nodes share them. Compiled code from the socket to the record would be the next step, and was not built.
