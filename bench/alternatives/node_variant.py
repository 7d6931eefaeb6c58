"""`soundfix node` with one decision made the other way. Usage: node_variant.py VARIANT node ...

chosen    The product as it is.
ahead     Reports always go ahead, and their lines follow in a later entry.
flight-N  The writer has N entries on their way at once.
lane-N    A node has N records of live reports on their way at once.
gap-MS    A node lets MS milliseconds pass between two records of live reports.
pace-MS   The writer lets MS milliseconds pass between two entries, whatever the load, and beats share them.
apart     etcd's lead keeps off the leader's node.
cold      No hot standby: a core starts only once its node has won the leader's seat.
warm      A standby's process is up and compiled, but reads no reports until it has won.
away      A node talks to etcd's leader, and not to its own member.
stay      etcd's lead is put on n1, and left there.
threaded  History is always searched on a thread, and never in a process of its own.
turn-US   A thread that reads history holds Python's lock for US microseconds at a time.
accept-N  N handles accept connections on the port.
turns     Several of these in turn, within one run: see in_turns.py.

Several may be joined by `+`.
"""

import asyncio
import contextlib
import dataclasses
import math
import sys

from bench.alternatives import in_turns
from soundfix.cli.main import main
from soundfix.cluster import node, service
from soundfix.cluster.quorum import backing, placing
from soundfix.cluster.roles.core import CoreRole
from soundfix.cluster.roles.worker import start_process
from soundfix.cluster.serving import historian, intake, pacing, writer
from soundfix.store.records import LEADER


def hold_back_until_leading(step):
    """Make the named step of `CoreRole` wait until the node has won the seat."""
    won, held, lead = asyncio.Event(), getattr(CoreRole, step), CoreRole.lead

    async def when_won(role, *arguments, **options):
        role.has_run = True
        await won.wait()
        await held(role, *arguments, **options)

    async def lead_once_started(role, tenure):
        won.set()
        while role._worker is None:
            await asyncio.sleep(0.005)
        await lead(role, tenure)

    setattr(CoreRole, step, when_won)
    CoreRole.lead, CoreRole.able = lead_once_started, lambda role: role.has_run


def choose(variant):
    match variant.split("-"):
        case ["ahead"]:
            CoreRole.next_report_id = lambda _: None
        case ["flight", count]:
            writer._IN_FLIGHT = int(count)
        case ["lane", count]:
            intake.LIVE_PACE = dataclasses.replace(intake.LIVE_PACE, in_flight=int(count))
        case ["gap", gap_ms]:
            intake.LIVE_PACE = dataclasses.replace(intake.LIVE_PACE, gap_s=float(gap_ms) / 1000)
        case ["pace", gap_ms]:
            pacing.Pacing.note = lambda self, *_: setattr(self, "gap_s", float(gap_ms) / 1000)
        case ["apart"]:
            placing._weight = lambda burden, slow_s: (burden.sync_s > slow_s, LEADER in burden.seats)
        case ["cold"]:
            node.head_start = lambda: contextlib.nullcontext(start_process)
            hold_back_until_leading("run")
        case ["warm"]:
            hold_back_until_leading("_attend")
        case ["away"]:
            backing.Replicated._fit_home = lambda _: None
        case ["stay"]:
            backing.better_place = lambda own, others: "n1" if "n1" in others else None
        case ["threaded"]:
            historian._WORTH_S = math.inf
        case ["turn", turn_us]:
            shorten = service.shorten_pauses
            service.shorten_pauses = lambda: (shorten(), sys.setswitchinterval(float(turn_us) / 1e6))
        case ["accept", count]:
            node._ACCEPTORS = int(count)
        case ["turns"]:
            in_turns.install()
        case other:
            assert other == ["chosen"], __doc__


if __name__ == "__main__":
    for variant in sys.argv.pop(1).split("+"):
        choose(variant)
    main()
