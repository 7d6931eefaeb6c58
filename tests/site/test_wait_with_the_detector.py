"""The promise of two seconds runs from the sound, so it includes the time that `detect` holds a report."""

import numpy as np
import pytest

from soundfix.detect.classifier import AFTER_ONSET_S
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.simulator.truth import make_world
from tests.support.open_bugs import open_case
from tests.support.site.site import Run


@pytest.mark.parametrize(
    "held_s", [0.0, open_case(AFTER_ONSET_S, reason="The classifier waits for the audio after each onset.")]
)
def test_nearly_all_of_a_busy_site_s_sounds_are_located_within_two_seconds(held_s):
    world = make_world("fernmoor", 11, num_arrays=120, duration_s=90)
    run = Run(world, held_s * (world.reports["kind"] != HEARTBEAT_KIND))
    run.start()
    run.until(90)
    first_s = {}
    for revision in run.feed:
        if revision.location.status == "located":
            first_s.setdefault(revision.location.event, revision.location.published)
    located = run.located()
    waits_s = np.array(
        [
            first_s[located[each].event] - world.events["time_s"][each]
            for each in run.heard(5, 80) & located.keys()
        ]
    )
    # The promise is 99%. So few sounds cannot show that, so this allows for chance.
    assert np.mean(waits_s <= 2) >= 0.95
