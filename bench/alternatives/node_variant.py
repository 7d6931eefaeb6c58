"""`soundfix node` with one decision made the other way. Usage: node_variant.py VARIANT node ...

chosen    The product as it is.
own-MS    No relay: each node appends its own reports, at once if idle and else every MS milliseconds.
fixed-MS  The same on a timer: a record is cut every MS milliseconds, whenever its first report came.
pool-A-B  The relay with fixed gaps: A milliseconds between a node's records, and B between entries.
busy-MS   A large site's entries are MS milliseconds apart.
early     A node makes its record just after an entry, and not as late as the next allows.
singly    Each request of reports is read by itself.
patient   Lines wait for the whole gap between entries, as reports do.
spare     No standbys: a spare process is up and compiled, and replays the last seconds once it has won.
away      A node talks to etcd's leader, and not to its own member.
serial    The leader commits one record of lines at a time.
stay      etcd's lead is put on n1, and left there.
hasty     Holders beat twice as often, and others claim after half the silence and a third of the last word.
elect-MS  etcd's election timeout is MS milliseconds, whatever the settings say.
threaded  History is always searched on a thread, and never in a process of its own.
turn-US   A thread that reads history holds Python's lock for US microseconds at a time.
accept-N  N handles accept connections on the port.
beside    Locating beside the durable write: see beside_the_write.py.
two       Two live locators: see two_leaders.py.
turns     Several of these in turn, within one run: see in_turns.py.

Several may be joined by `+`.
"""

import asyncio
import dataclasses
import math
import sys
import time

from bench.alternatives import beside_the_write, in_turns, two_leaders
from soundfix.cli.main import main
from soundfix.cluster import node, service
from soundfix.cluster.files.settings import LogSettings
from soundfix.cluster.quorum import backing, leading
from soundfix.cluster.roles import core
from soundfix.cluster.roles.cores import CoreRole
from soundfix.cluster.serving import (
    archive_work,
    bundler,
    congestion,
    intake,
    lanes,
    plain_uploads,
    presence,
    seats,
)
from soundfix.cluster.serving.manners import MANNERS
from soundfix.cluster.serving.relay import Relay
from soundfix.store.schema.records import LEADER, Feed


def batch_on_a_timer(period_s):
    until_room = lanes.Lane.until_room

    async def until_the_tick(lane, window):
        room = await until_room(lane, window)
        await asyncio.sleep(period_s - time.monotonic() % period_s)
        return room

    lanes.Lane.until_room = until_the_tick
    append_alone(0.0)


def append_alone(gap_s):
    Relay.send = lambda *_: False
    set_gaps(gap_s, 0.0)


def set_gaps(record_gap_s, entry_gap_s):
    intake.LIVE_PACE = dataclasses.replace(intake.LIVE_PACE, gap_s=record_gap_s)
    service.GAP_BOUNDS_S = (entry_gap_s, entry_gap_s)


def stand_by_for_nothing():
    """A node runs a core only for the parts that it holds. Its spare process takes any other."""
    wanted = CoreRole._wanted
    CoreRole._wanted = lambda role: [seat for seat in wanted(role) if seat in role._presence.holds]
    CoreRole._keeps_spare = CoreRole._is_relieved = lambda *_: True


def choose(variant):
    match variant.split("-"):
        case ["fixed", period_ms]:
            batch_on_a_timer(float(period_ms) / 1000)
        case ["own", gap_ms]:
            append_alone(float(gap_ms) / 1000)
        case ["pool", *gaps_ms]:
            set_gaps(*(float(gap_ms) / 1000 for gap_ms in gaps_ms))
        case ["busy", spacing_ms]:
            bundler.BUSY_SPACING_S = float(spacing_ms) / 1000
        case ["early"]:
            congestion._MOST_SLACK = 0.0
        case ["singly"]:
            plain_uploads.FEW_BYTES = -1
        case ["spare"]:
            stand_by_for_nothing()
        case ["away"]:
            backing.Replicated._fit_home = lambda _: None
        case ["serial"]:
            core._IN_FLIGHT = 1
        case ["stay"]:
            leading.better_place = lambda own, others: "n1" if "n1" in others else None
        case ["hasty"]:
            presence._LEADER_BEAT_S, seats._LAST_WORD_S = 0.05, 0.025
            MANNERS[LEADER] = dataclasses.replace(MANNERS[LEADER], patience_s=0.1)
        case ["elect", timeout_ms]:
            LogSettings.election_timeout_ms = int(timeout_ms)
        case ["threaded"]:
            archive_work._HISTORIAN = archive_work._HISTORIAN._replace(worth_s=math.inf)
        case ["turn", turn_us]:
            shorten = service.shorten_pauses
            service.shorten_pauses = lambda: (shorten(), sys.setswitchinterval(float(turn_us) / 1e6))
        case ["accept", count]:
            node._ACCEPTORS = int(count)
        case ["patient"]:
            bundler._SHARES[Feed] = 1.0
        case ["beside"]:
            beside_the_write.install()
        case ["turns"]:
            in_turns.install()
        case ["two"]:
            two_leaders.install()
        case other:
            assert other == ["chosen"], __doc__


if __name__ == "__main__":
    for variant in sys.argv.pop(1).split("+"):
        choose(variant)
    main()
