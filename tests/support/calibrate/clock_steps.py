"""Replays of worlds whose clocks step."""

import numpy as np

from soundfix.calibrate.calibrator import CalibratorOptions
from soundfix.calibrate.workers import InProcess
from soundfix.feed.history import Batch
from soundfix.model.calibration import Reason
from soundfix.site.recording import Recording
from soundfix.site.replay import Inline, calibrate, replay
from tests.support.calibrate.driving import grove

HALF, QUARTER, ALL = np.arange(0, 60, 2), np.arange(0, 60, 4), np.arange(60)


def in_order_of_receipt(reports):
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    return reports


def steps_of(calibration, least_s=0.1):
    changes = calibration.changes
    return changes[(changes["what"] == Reason.CLOCK_STEPPED) & (np.abs(changes["step_s"]) > least_s)]


def feed_of(reports):
    recording = Recording(reports, grove().roster, [], 0)
    rounds = calibrate(recording, (), CalibratorOptions(), InProcess())
    batches = (each for each in replay(recording, rounds, Inline(), InProcess()) if isinstance(each, Batch))
    return [revision for batch in batches for revision in batch.revisions]
