# Holding uplinks on the node's disk

Radio servers do not resend, so an uplink that a node has taken cannot be replaced. [delivery](delivery.md#uplinks) judged a
queue on disk not worth a second store, since losing one needed the majority lost and every node restarted. That was wrong
twice: a power cut does both at once, and a catch-up emptied the queue with no restart at all.

## When to write

An uplink goes to the log at once, and to `uplinks.sqlite` only if the log does not have it 0.1 s later. Writing every uplink
first is simpler, but puts a sync on the ranger's wait, on the disk that etcd syncs. Nobody is told that an uplink is taken
until one of the two has it. The file is not in the archive, which a catch-up replaces and which is the same on every node.

At QoS 1 the broker is told as soon as the disk has it. Waiting for the log would keep a second copy at the broker, but stops
at MQTT's 65,535, and brings all of them again at each reconnection. Every node has its own session and its own disk.

## Sharing the room

Dropping from the largest holder when the hold is full is fair, but drops what was answered 202. Fixed limits for an array
and a sender either fall short of 200,000 for a site with one broker, or let a few arrays fill it. So one rule decides on
entry: the reports held for the array, for its sender and in all must add up to less than 600,000. One array stops at
200,000, and k arrays of one sender at 600,000 / (2k + 1) each, which always leaves as much again for a quiet one.

## The connection's thread

paho's own thread was the obvious cure for uvloop's missed error, but it uses `select`, which fails on a socket numbered
over 1,023, as on a node with many feed clients. So aiomqtt stayed, on the standard library's loop in a thread,
until [MQTT on a large site](mqtt-at-scale.md) replaced both.

## What is still lost

- A token's held uplinks, when it is revoked: also those that came before the revocation. A revocation has no time, and a
  node that is cut off has no clock to compare with one.
- A message at QoS 0 in the 0.2 s before it is written, if every node that got it loses power.
- What a damaged page of the file held, and the rows after it. The file is set aside, and the rest is stored.
