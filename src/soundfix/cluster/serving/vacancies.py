"""Marks the regions of a part that no node works in, lest their silence be taken for a quiet forest."""

import contextlib
import time
from collections import Counter
from typing import NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.store.schema.records import Unserved, part_seat

_LOOK_EVERY_S = 1.0
# That is longer than a lone node takes to restart its core.
_LOOKS_TO_MARK = 10


async def mark_vacancies(replica: Replica, presence: Presence) -> NoReturn:
    """Every node runs this, since the leader's own seat may be the vacant one."""
    state, num_vacant = replica.ledger.state, Counter[int]()
    while True:
        await replica.rest.sleep(_LOOK_EVERY_S)
        held = {each for beat in presence.peers.beats(time.monotonic()) for each in beat.holds.items()}
        for part in state.part_regions:
            if (seat := state.seats.get(name := part_seat(part))) is None or not presence.ready:
                num_vacant[part] = 0
                continue
            # The short terms of a core that keeps crashing do not begin the count again.
            step = -1 if (name, seat.term) in held else 1
            num_vacant[part] = min(max(num_vacant[part] + step, 0), _LOOKS_TO_MARK)
            if num_vacant[part] == _LOOKS_TO_MARK and state.served_regions(part):
                with contextlib.suppress(Unavailable):
                    await replica.commit(Unserved(name, seat.term, seat.pulse, presence.now_s()))
