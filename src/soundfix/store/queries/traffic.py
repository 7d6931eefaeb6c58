"""For how long a site has had reports, and how fast they come now."""

import numpy as np

from soundfix.model.report import HEARTBEAT_KIND
from soundfix.store.archive.reader import Archive
from soundfix.store.segments.directory import END

_RECENT_S = 15.0
_SAMPLED_REPORTS = 2000


def first_receipt_s(archive: Archive) -> float | None:
    """Return when the site's first report came, if any has."""
    with archive.snapshot():
        if began_s := archive.horizon().began_s:
            return began_s
        first = archive.first_id_since(0.0, END)
        return None if first == END else float(archive.reports_by_id(first, first + 1)["received_s"][0])


def reporting_s(archive: Archive, now_s: float) -> float:
    """Return how long ago that was, or 0 if none has come."""
    return now_s - (first_receipt_s(archive) or now_s)


def detections_hz(archive: Archive, now_s: float) -> float:
    """Return the recent rate of the reports that are not heartbeats."""
    with archive.snapshot():
        stop_id = archive.state().next_report_id
        first_id = archive.first_id_since(now_s - _RECENT_S, stop_id)
        sample = archive.reports_by_id(max(first_id, stop_id - _SAMPLED_REPORTS), stop_id)
    return (
        float((stop_id - first_id) * np.mean(sample["kind"] != HEARTBEAT_KIND) / _RECENT_S)
        if len(sample)
        else 0.0
    )
