"""A node can be stopped at any moment of a term."""

import asyncio
from types import SimpleNamespace

from soundfix.cluster.serving.lag import Lag
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.seats import Seats
from soundfix.store.log.rest import Rest
from soundfix.store.schema.records import CALIBRATOR
from soundfix.store.schema.state import Seat, State
from tests.support.cluster.logs import within_deadline


def test_a_stop_while_a_lost_term_is_cleaning_up_is_not_forgotten():
    async def commit(_):
        """The claim is taken, but the ledger never shows the term, so it is lost at once."""
        num_claims[0] += 1
        assert num_claims[0] == 1, "the node went on competing"
        return SimpleNamespace(taken=True)

    async def work(_):
        try:
            await asyncio.Event().wait()
        finally:
            keeping[0].cancel()
            await asyncio.sleep(0)

    async def test():
        replica = SimpleNamespace(
            ledger=SimpleNamespace(state=State(seats={CALIBRATOR: Seat()})),
            observers=[],
            commit=commit,
            origin=7,
            log=SimpleNamespace(connected=True),
            rest=Rest(),
        )
        presence = SimpleNamespace(name="n1", current=True, holds={}, hurry=list, round_trip_s=0.0)
        presence.lag, presence.keeps_timing_out = Lag(), False
        presence.peers = SimpleNamespace(beats=lambda _: [])
        role = SimpleNamespace(able=bool, ready=bool, work=work)
        keeping.append(asyncio.create_task(Seats(replica, presence, Metrics(), {CALIBRATOR: role}).run()))
        await asyncio.wait(keeping)
        assert keeping[0].cancelled()

    num_claims, keeping = [0], []
    asyncio.run(within_deadline(test()))
