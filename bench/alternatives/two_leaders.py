"""Two live locators: the first two nodes both write lines, and the ledger takes whichever come first.

There is no silence to wait for. A core whose lines were dropped has numbered events that do not exist, so it
reads the feed's end again and goes on from there. A run of batches counts only if no others came between.
"""

import asyncio
import contextlib
import itertools

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.seats import SeatLost, Seats, Tenure
from soundfix.store.ledger.machine import Ledger
from soundfix.store.schema.records import LEADER, Beat
from soundfix.store.schema.state import Seat

RIVALS = ("n1", "n2")
RUNS = 1000  # a run's term is the cursor that it starts from, times this, plus a count


async def race(keeper):
    presence, replica = keeper._presence, keeper._replica

    def show_who_wins():
        presence.holds.pop(LEADER, None)
        if replica.ledger.state.seats[LEADER].origin == replica.origin:
            presence.holds[LEADER] = replica.ledger.state.seats[LEADER].term

    replica.after_entry.append(show_who_wins)
    for run in itertools.count():
        if not (presence.name in RIVALS and presence.current and keeper._roles[LEADER].able(LEADER)):
            await asyncio.sleep(0.025)
            continue
        keeper._metrics.terms.labels(LEADER).inc()
        with contextlib.suppress(SeatLost, Unavailable):
            await keeper._roles[LEADER].work(Tenure(replica, replica.ledger.state.cursor * RUNS + run % RUNS))


async def run_together(*work):
    await asyncio.gather(*work)


def install():
    compete, may_claim = Seats.run, Seats._may_claim
    pass_fence, apply, names = Ledger._pass_fence, Ledger.apply, {}

    def apply_noting_names(ledger, position, record):
        if isinstance(record, Beat):
            names[record.origin] = record.node
        return apply(ledger, position, record)

    def pass_first_come(ledger, feed):
        if (feed.seat, feed.sequence) == (LEADER, 0):
            if feed.term // RUNS != ledger.state.cursor:
                return False
            ledger.state.seats[LEADER] = Seat(feed.term, names.get(feed.origin, ""), feed.origin)
        return pass_fence(ledger, feed)

    Seats.run = lambda keeper: run_together(race(keeper), compete(keeper))
    Seats._may_claim = lambda keeper, seat: seat != LEADER and may_claim(keeper, seat)
    Ledger._pass_fence, Ledger.apply = pass_first_come, apply_noting_names
