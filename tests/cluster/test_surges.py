"""Three real nodes that are offered far more than they can take, by careful senders and by careless ones."""

import asyncio
import os

import pytest
import uvloop

from bench.replicas import tools_path
from bench.surge import SOUND_S, measure

PROMISE_S = 2.0

pytestmark = pytest.mark.alone


@pytest.mark.parametrize("surge", ["backlog", "old_backlog", "flood"])
def test_live_shots_are_on_time_and_every_node_goes_on_serving(monkeypatch, tmp_path, surge):
    monkeypatch.setitem(os.environ, "PATH", tools_path())
    outcome = uvloop.run(asyncio.wait_for(measure(tmp_path, surge, 4), 2 * SOUND_S))
    assert max(outcome.waits_s) < PROMISE_S and not outcome.num_delayed
    assert set(outcome.answers) <= {200, 429}
    assert outcome.num_stored == outcome.answers[200] >= 40_000
