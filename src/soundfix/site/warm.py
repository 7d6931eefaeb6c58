"""Compiles, or loads from the cache, the kernels that the core runs, so that no ranger waits for it."""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.signs import Signs
from soundfix.feed.packed import packing, rendering
from soundfix.feed.packed.lines import warm_up_reading
from soundfix.locate import batch, stream
from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Proposal, Sort
from soundfix.locate.sustained import again, sweep
from soundfix.model.calibration import CLOCK, PLACEMENT, REGION, Calibration, ClockIndex, Frame
from soundfix.model.numbering import UNNUMBERED
from soundfix.model.report import HEARTBEAT_KIND, OTHER_KIND, REPORT, Names, Roster
from soundfix.site.dating import time_bounds
from soundfix.site.dating.link_lags import apply_proof_in_all
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed import grouping, kinds
from soundfix.site.feed.drafting import Drafts, Wanted
from soundfix.site.health.deafness import warm_up_deafness
from soundfix.site.health.reachability import Reachability
from soundfix.site.parts.ground import WHOLE, Ground
from soundfix.site.storage.labels import Labels
from soundfix.site.storage.memory import MemoryHistory

ENTRY_POINTS = {
    entry.__name__: entry
    for entry in (
        stream.advance,
        sweep.sweep,
        again._fit,
        batch._describe,
        stream.read_again,
        packing._pack,
        rendering.render,
        grouping._learn_and_choose,
        time_bounds.date_each,
        time_bounds._bounds,
    )
}
"""The core's large compiled functions, with the slowest to compile first."""


def warm_up() -> None:
    """Run each kernel once, on a report that nothing comes of."""
    reports, clocks = np.zeros(1, REPORT), np.zeros(1, CLOCK)
    # A heartbeat that a clock covers gets as far as the last kernel of `associate`.
    reports["kind"], clocks["until_array_time_s"] = HEARTBEAT_KIND, np.inf
    calibration = Calibration(
        (Frame(""),), np.zeros(1, REGION), placements=np.zeros(1, PLACEMENT), clocks=clocks
    )
    ClockIndex(calibration.clocks).read(reports)
    Signs().read(reports)
    packing.warm_up_packing()
    warm_up_reading()
    incidents = grouping.Incidents()
    incidents.awaits_engine("", 0.0, 0.0, 0.0)
    spans, proposal = LiveSpans(Roster(Names([""]))), Proposal(0, 0.0, [0], OTHER_KIND, 0.0, 0, None)
    wanted, view = Wanted(proposal, None, None, False, (), 0.0), (Roster().kinds.names, spans, incidents)
    Drafts([wanted], reports, 1, Epoch(0, calibration), *view).onsets(0).bounds(spans)
    grouping.warm_up_learning()
    incidents.settle(0, [0])
    incidents.sweep()
    spans.observe(reports)
    labels = Labels(Roster(), MemoryHistory(reports))
    labels.extend(Ground(replace(WHOLE, owns_from=UNNUMBERED)).select(reports))
    labels.reports([])
    apply_proof_in_all(spans.rows, (0.0, 0.0), 0.0)
    reachability = Reachability()
    reachability.hear(reports)
    reachability.judge(0.0, 1, Epoch(0, Calibration()))
    warm_up_deafness()
    kinds.warm_up_kinds()
    locator = Locator(calibration)
    locator.recalibrate(calibration)
    locator.step(reports, 0.0)
    batch.associate(reports, calibration).proposals()
    # Only a sound's report makes a sweep due.
    reports["kind"], reports["reliability"], reports["doa"] = OTHER_KIND, 1.0, (1.0, 0.0, 0.0)
    locator.step(reports, Locator.HORIZON_S)
    again.fit_again(reports, calibration, Sort.LASTING)
