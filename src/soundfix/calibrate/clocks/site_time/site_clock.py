"""Puts a frame's clock on the service's. Sounds tie the arrays' clocks to each other, but to nothing else.

Live deliveries set it. A frame that is linked from a backlog alone gets a guess, and its clocks are `rough`
until there are some.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.clocks.receipts.one_report_clocks import read_by_runs
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

_SHORTEST_DELAY_S = 0.1  # from an onset to the receipt of its report, at the best of times
_PLAUSIBLE_OFFSET_S = 10.0  # a clock that was ever set is within a few seconds
_SPAN_PER_SPREAD = 4.0  # of times that are evenly spread
# A live radio's usual delay is near its least. A backlog's is greater by a share of the time that it covers:
# by this one, if it drains a tenth faster than it was made.
_BACKLOG_SHARE = 0.05
_OLDEST_BACKLOG_S = 30 * 86_400.0  # clocks that say more were never set
# So many reports show a fall in the delay that is beyond their error, the radio's moods and any drift.
_TREND_REPORTS = 100
_TREND_SPREADS = 12.0
_LEAST_FALL_S = 0.15
_LEAST_FALL = 0.002
# So many reports of an array are searched for a lag's start, and so many in all must precede it.
_DATING_REPORTS = 1000
_LEAST_BEFORE = 10
_LIVE_SHARE = (
    0.5  # of the arrays that have delivered; the median of fewer may be of backlogs that seem steady
)


def anchor(arrays: Ints, first_id: int, working_map: WorkingMap, intake: Intake) -> None:
    """Put the newly linked clocks of some arrays on the service's, by their reports from this id on."""
    chosen, rows = np.isin(np.arange(len(working_map.arrays)), arrays), working_map.arrays["clock"][arrays]
    reports = intake.of_present_runs(chosen, first_id)
    # An older row might read the same reports, and hide how far out these are.
    linked = replace(working_map, clocks=working_map.clocks[rows])
    if (shift_s := live_lag_s(chosen, reports, linked, intake)) is None:
        shift_s = lag_s(reports, linked, first=True)
        working_map.guess_time(rows)
    working_map.shift_clocks(rows, -shift_s)


def live_lag_s(
    arrays: Mask, reports: Table, working_map: WorkingMap, intake: Intake, few: bool = False
) -> float | None:
    """Return `lag_s` by those of some arrays' reports that came live, and by their heartbeats.

    None if too few of the arrays deliver live. No report is early, so links that lag have no say.
    """
    leads = intake.leads
    steady = arrays & leads.steady
    if steady.sum() <= _LIVE_SHARE * np.count_nonzero(arrays & (leads.holds["count"] > 1)):
        return None
    num_links = steady.sum()
    steady[steady] = ~working_map.radio.links.are_slow(np.flatnonzero(steady))
    excess_s = working_map.radio.excess_of_s(steady.sum() / num_links)
    reports = reports.compress(leads.are_held(reports) & steady[reports["array"]])
    if _is_draining(reports, working_map):
        return None
    if len(np.unique(reports["array"])) > _LIVE_SHARE * steady.sum() or (few and len(reports)):
        return lag_s(reports, working_map, excess_s=excess_s if few else None)
    return lag_s(leads.as_deliveries(np.flatnonzero(steady)), working_map, excess_s=excess_s)


def lag_began(arrays: Mask, shift_s: float, working_map: WorkingMap, intake: Intake) -> Table | None:
    """Return the first of some arrays' deliveries with their present lag, if the reports before had none."""
    reports = intake.of(arrays, 0, _DATING_REPORTS * int(arrays.sum()))
    delay_s = reports["received_s"] - read_by_runs(reports, working_map.clocks)[1]
    live = np.isfinite(delay_s) & intake.leads.are_held(reports)
    if live.any():
        # As a share of the lag: 0 for a report that has it, and 1 for one from before.
        shares = (np.median(delay_s[live][-int(arrays.sum()) :]) - delay_s) / shift_s
        before = np.cumsum((np.abs(shares - 1) < 0.5).astype(np.int64) - (np.abs(shares) < 0.5))
        if before.max() > max(_LEAST_BEFORE, before[-1]):
            return reports[before.argmax() + 1 :][:1]
    # If the sounds' reports came promptly by the clocks as they are, only heartbeats have shown the lag.
    late_s = delay_s - _SHORTEST_DELAY_S - working_map.radio.excess_s
    prompt = np.abs(late_s) < min(intake.leads.tolerance_s, abs(shift_s) / 2)
    if prompt.sum() <= max(_LEAST_BEFORE, len(reports) / 2):
        return None
    return _first_after(reports[-1:], intake.leads.holds[arrays])


def _first_after(last: Table, holds: Table) -> Table:
    """Return a row with the id and receipt at which the first of some holds began after a report.

    If none did, they are those of the moment after it.
    """
    first, holds = last.copy(), holds[holds["first_id"] > last["id"]]
    first["id"] += 1
    if len(holds):
        first["id"], first["received_s"] = holds["first_id"].min(), holds["first_received_s"].min()
    return first


def lag_s(
    reports: Table, working_map: WorkingMap, *, first: bool = False, excess_s: float | None = None
) -> float:
    """Return how far the site time of one frame's reports is behind the service's clock; 0 with none.

    An array's least delayed report shows that, and the median array ignores backlogs and stepped clocks.
    Of few reports none may be prompt, so their usual delay is taken, less the radio's usual `excess_s`.
    Where receipt only echoes the arrays' own clocks, as in a recording without it, their median is used.
    So it is for the `first` setting from a backlog, whose receipts only say how late the sounds could be.
    """
    clock, site_time_s = read_by_runs(reports, working_map.clocks)
    read = clock != NO_ROW
    if not read.any():
        return 0.0
    clocks, row = np.unique(clock[read], return_inverse=True)
    delay_s, least_s = (reports["received_s"] - site_time_s)[read], np.full(len(clocks), np.inf)
    np.minimum.at(least_s, row, delay_s)
    offset_s = working_map.clocks["offset_s"][clocks]
    prompt_s = np.median(least_s) if excess_s is None else np.median(delay_s) - excess_s
    by_receipt_s, by_clocks_s = float(prompt_s) - _SHORTEST_DELAY_S, float(np.median(offset_s))
    span_s = _SPAN_PER_SPREAD * _spread(site_time_s[read])  # which no absurd time can stretch
    backlog = np.median(delay_s - least_s[row]) > _BACKLOG_SHARE * span_s
    were_set = _spread(offset_s) < _PLAUSIBLE_OFFSET_S and by_receipt_s - by_clocks_s < _OLDEST_BACKLOG_S
    if first and were_set and (backlog or _is_draining(reports, working_map)):
        return min(by_clocks_s, by_receipt_s)
    echoes = _spread(least_s - offset_s) < _spread(least_s) / 2
    return by_clocks_s if echoes and abs(by_clocks_s - by_receipt_s) < _PLAUSIBLE_OFFSET_S else by_receipt_s


def _is_draining(reports: Table, working_map: WorkingMap) -> bool:
    """Return whether the delay of all arrays together is falling, however slowly for each to show it."""
    delay_s = reports["received_s"] - read_by_runs(reports, working_map.clocks)[1]
    if (read := np.isfinite(delay_s)).sum() < _TREND_REPORTS:
        return False
    early, late = np.array_split(np.column_stack([reports["received_s"], delay_s])[read], 2)
    span_s, risen_s = np.median(late, axis=0) - np.median(early, axis=0)
    error_s = _TREND_SPREADS * _spread(late[:, 1]) / np.sqrt(len(late))
    return bool(-risen_s > max(_LEAST_FALL_S, error_s, _LEAST_FALL * span_s))


def _spread(values: Floats) -> float:
    return float(np.median(np.abs(values - np.median(values))))
