"""The whole core, given a calibration that goes wrong while it runs."""

import numpy as np

from bench.corruptions import corrupted, resume
from soundfix.calibrate.calibrator import Round
from soundfix.calibrate.workers import InProcess
from soundfix.feed.history import Batch
from soundfix.site.recording import Recording
from soundfix.site.replay import Adopted, Inline, replay
from tests.support.calibrate.driving import Drive, calibrated, grove, present, true_xy

SPOILED_S, END_S = 140.0, 260.0


def test_a_shifted_district_is_named_and_its_sounds_end_up_located_once_and_rightly():
    world = grove(2, END_S, num_arrays=160)
    start_s, good = world.header.start, Drive(world).until(130).last
    wrong, touched = corrupted(good, "shift 200 m", seed=1)
    epochs = [(0.0, good), (SPOILED_S, wrong), *resume(world, wrong, SPOILED_S).until(END_S).epochs]
    rounds = (
        Adopted(k + 1, start_s + time_s, Round(found, 0, 0)) for k, (time_s, found) in enumerate(epochs)
    )
    outputs = replay(Recording(world.reports, world.roster, [], 0), rounds, Inline(), InProcess())
    batches = [each for each in outputs if isinstance(each, Batch)]

    states = [state for batch in batches for state in batch.regions or ()]
    told = next(state for state in states if state.reason in ("detached", "doubled"))
    assert told.state == "degraded" and SPOILED_S < told.published - start_s < SPOILED_S + 30
    # The replay may go on for a sweep after the reports end, and then rightly finds every array unreachable.
    last = {state.region: state.state for state in states if state.published - start_s <= END_S}
    assert last[told.region] == "healthy" and "degraded" not in last.values()

    arrays = calibrated(good)
    from_map = np.polyfit(present(good, arrays)["position_m"][:, :2] @ [1, 1j], true_xy(world, arrays), 1)
    revisions = [revision for batch in batches for revision in batch.revisions]

    def copies_and_errors_m(lines):
        """Of the true sounds of the first minute that the district heard."""
        found = {event: [] for event in heard}
        for line in (line for line in lines if line.location.status == "located"):
            if (event := np.bincount(world.origins["event"][line.report_ids] + 1).argmax() - 1) in found:
                place = np.polyval(from_map, line.location.x + 1j * line.location.y)
                found[event].append(abs(place - world.events["position_m"][event, :2] @ [1, 1j]))
        return np.array([len(each) for each in found.values()]), np.concatenate(list(found.values()))

    since_s = world.events["time_s"] - start_s - SPOILED_S
    there = np.bincount(
        world.origins["event"][world.direct & np.isin(world.reports["array"], touched)],
        minlength=len(since_s),
    )
    heard = np.flatnonzero((there >= 4) & (since_s > 0) & (since_s < 60)).tolist()
    _, first_m = copies_and_errors_m(line for line in revisions if line.location.revision == 1)
    copies, final_m = copies_and_errors_m({line.location.event: line for line in revisions}.values())
    assert np.mean(first_m > 100) > 0.1
    assert np.mean(copies == 1) > 0.98 and np.mean(final_m > 100) < 0.02
