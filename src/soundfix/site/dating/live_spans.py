"""What an array's own deliveries say of when each of its reports was made, whatever its calibration says.

A delivery's *lead* is its time less its receipt: the array's clock error less the radio's delay. A *span* is
a stretch of the service's time at both ends of which the array delivered with one lead. Its clock ran on
through that, also across an outage, so any report of that stretch can be dated by the lead. Between two
spans, and after the newest, is a *break*. The clock may have been set there, any number of times, so a report
that was made in a break may have been made at any time in it before its receipt.

A new boot ends a span only if other leads came between, since firmware counts boots in many ways.
"""

import math
from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import Radio
from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.clocks.receipts.receipt_offsets import MOST_DRIFT, steady_s
from soundfix.calibrate.state.working_map import site_time_s
from soundfix.locate.kernels.cache import LINE_BYTES, fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import EVERY_BOOT, Calibration
from soundfix.model.jit import brief
from soundfix.model.report import Roster
from soundfix.model.tables import widened
from soundfix.site.dating.link_lags import (
    LINK_LAG,
    LONGEST_FALL_S,
    apply_proof,
    apply_proof_in_all,
    follow_lead,
    most_lag_s,
    raise_unseen,
)

_KEPT_SPANS = 6  # for each array; what was received before the oldest is judged by its clock alone
_RATE_CHANGE = 10e-6  # seconds a second; a crystal's rate differs by this at most between two seasons
_LEAST_GAIN = 1 / 8  # a lead is the mean of about so many deliveries
# The leads of a backlog rise as it drains, and may pass the old lead on their way to a new one. So after this
# many other leads in a row, the last of them this lately, the old one must hold for so many tolerances.
_DRAINING_DELIVERIES = 2
_DRAINING_GAP_S = 10.0
_RETURN_TOLERANCES = 4.0
_HELD_UP_DELIVERIES = 3  # a sound and its echoes
# An age of up to this may be a LoRa frame's airtime alone, which says nothing of the way from its gateway.
_LONGEST_AIRTIME_S = 3.0
# A lead that moves by seconds within one boot and this time has one cause: the clock or the link, not both.
_ONE_CAUSE_S = 120.0

_SPAN = np.dtype(
    [
        ("first_s", "f8"),  # the receipt of its first delivery
        ("first_lead_s", "f8"),
        ("last_s", "f8"),
        ("lead_s", "f8"),  # the mean of its last few
        ("resumed_s", "f8"),  # the receipt that ended its last silence
        ("drifted_s", "f8"),  # how long the deliveries just after that may have waited, and passed for drift
        ("hidden_s", "f8"),  # the longest step back that could have passed for drift in one of its silences
        ("lag_s", "f8"),  # its link's possible lag
        ("most_lag_s", "f8"),  # that with its unseen lag
    ],
    align=True,
)
SPANS = np.dtype(
    [
        ("spans", _SPAN, _KEPT_SPANS),  # oldest first
        ("count", "i8"),
        ("trial", _SPAN),  # deliveries with another lead, which become a span if they go on
        ("num_off", "i8"),  # deliveries since the newest span's last; there is a trial if it is not 0
        ("peak_lead_s", "f8"),  # the highest of those in the last one's boot, with its receipt and that boot
        ("peak_s", "f8"),
        ("peak_boot", "i8"),
        ("lowest_lead_s", "f8"),  # among all those deliveries
        ("first_received_s", "f8"),  # of the first delivery that this core saw; 0 until there is one
        ("received_s", "f8"),  # of the last
        ("boot", "i8"),  # of the newest span's last
        ("ignores_boots", "?"),
        ("has_good_ages", "?"),  # an age has once explained why a delivery was late
        ("link", LINK_LAG),
    ],
    align=True,
)

_ROW_LINES, _FETCHED_AHEAD = SPANS.itemsize // LINE_BYTES + 1, 3


class LiveSpans:
    """A `SPANS` row for each array. Every node's core keeps them, and only their links' lags are stored."""

    def __init__(self, roster: Roster) -> None:
        self._arrays, self._rows = roster.arrays, np.zeros(0, SPANS)
        self.radio = Radio()
        self.num_deliveries = 0
        self.ahead_s = 0.0
        """How far the service's clock, and so every receipt, is known to be ahead of true time."""
        self._unseeded: Ints | None = None
        """The arrays whose past is still to be taken from an epoch. None stands for all."""
        self._proven_lag = -math.inf, 0.0
        self._usual_lag_s = 0.0
        """The median among the links, which that of a new array is taken to share."""

    def inherit(
        self, arrays: Ints, lags_s: dict[int, float], unseen_s: dict[int, float], good_ages: Sequence[int]
    ) -> None:
        """Begin to follow some arrays, given these properties of their owner's."""
        rows = np.zeros(len(arrays), SPANS)
        links = rows["link"]
        rows["has_good_ages"] = links["states_ages"] = np.isin(arrays, good_ages)
        links["first_unseen_s"] = links["unseen_s"] = self._tabulated(unseen_s)[arrays]
        links["lag_s"] = self._tabulated(lags_s)[arrays]
        self.rows[arrays] = rows
        if self._unseeded is not None:
            self._unseeded = np.append(self._unseeded, arrays)

    @property
    def rows(self) -> Table:
        """By array of the roster, which may grow."""
        self._know(len(self._arrays))
        return self._rows

    @property
    def lags_s(self) -> dict[int, float]:
        """By array: its link's possible lag, if it has one."""
        return _by_array(self.rows["link"]["lag_s"])

    @property
    def unseen_s(self) -> dict[int, float]:
        """By array: its link's unseen lag, if it may have one."""
        return _by_array(self.rows["link"]["unseen_s"] * ~self.rows["link"]["states_ages"])

    @property
    def good_ages(self) -> list[int]:
        """The arrays whose ages are believed even against the calibration."""
        return list(np.flatnonzero(self.rows["has_good_ages"]).tolist())

    @property
    def raised_s(self) -> float:
        """The last receipt at which any link's unseen lag was raised."""
        return float(self.rows["link"]["raised_s"].max(initial=0.0))

    def believe(
        self, arrays: Ints, lags_s: dict[int, float], unseen_s: dict[int, float], raised_s: float
    ) -> None:
        """Take these properties from some arrays' owner, whose sounds alone refute lags. Newer lags stay."""
        links, most_s = self.rows["link"], self._tabulated(lags_s) + self._tabulated(unseen_s)
        known = arrays[links["raised_s"][arrays] <= raised_s]
        links["unseen_s"][known] = (most_s - links["lag_s"]).clip(0)[known]

    def adopt(self, calibration: Calibration) -> None:
        """Take the radio's delays. Each array that is newly followed gets its last clock as a brief span."""
        self.radio = Radio(calibration.radio_delays_s)
        # An epoch may reach a core before the names of its newest arrays.
        self._know(max(len(calibration.arrays), int(calibration.clocks["array"].max(initial=-1)) + 1))
        if self._unseeded is None or len(self._unseeded):
            clocks = calibration.clocks[~calibration.clocks["rough"]]
            if self._unseeded is not None:
                clocks = clocks[np.isin(clocks["array"], self._unseeded)]
            shown_s = np.minimum(clocks["reference_array_time_s"], clocks["until_array_time_s"])
            heard_s = site_time_s(clocks, shown_s) + self.radio.usual_s
            order = np.argsort(heard_s)
            arrays, heard_s, leads_s = clocks["array"][order], heard_s[order], (shown_s - heard_s)[order]
            self.rows["count"][arrays], self.rows["boot"][arrays] = 1, clocks["boot"][order]
            first = self.rows["spans"][:, 0]
            first["first_s"][arrays] = first["last_s"][arrays] = heard_s
            first["first_lead_s"][arrays] = first["lead_s"][arrays] = leads_s
            links = self.rows["link"]
            links["lead_s"][arrays], links["heard_s"][arrays] = leads_s, heard_s
            first["lag_s"][arrays], links["is_inherited"][arrays] = links["lag_s"][arrays], True
        self._unseeded = np.zeros(0, np.int64)
        self.radio.discount_earliness()
        if len(known := self.rows["link"][self.rows["count"] > 0]):
            self._usual_lag_s = float(np.median(known["lag_s"] + known["unseen_s"] * ~known["states_ages"]))
        self.rows["ignores_boots"][: len(calibration.arrays)] = calibration.arrays["boot"] == EVERY_BOOT
        if calibration.proven_lag and calibration.proven_lag != self._proven_lag:
            self._proven_lag = calibration.proven_lag
            apply_proof_in_all(self.rows, self._proven_lag, self.radio.tolerance_s)

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id, heartbeats too."""
        self.num_deliveries += len(reports)
        _follow(reports, self.rows, self._proven_lag, self._usual_lag_s, self.radio.tolerance_s)

    def _tabulated(self, lags_s: dict[int, float]) -> Floats:
        table = np.zeros(len(self.rows))
        table[list(lags_s)] = list(lags_s.values())
        return table

    def _know(self, num_arrays: int) -> None:
        if num_arrays > len(self._rows):
            self._rows = widened(self._rows, 2 * num_arrays)


def _by_array(lags_s: Floats) -> dict[int, float]:
    arrays = np.flatnonzero(lags_s)
    return dict(zip(arrays.tolist(), lags_s[arrays].round(2).tolist(), strict=True))


@kernel
def made_between(
    row: Record, shown_s: float, heard_s: float, read_s: float, tolerance_s: float
) -> tuple[float, float]:
    """Return the bounds on when a report would have come, had it come with the usual delay.

    It shows one time and was heard at another. `read_s` is the same moment by the calibration.
    """
    spans, newest = row["spans"], _last_begun(row, heard_s)
    live_s = _earliest_if_live_s(row, newest, shown_s, heard_s, tolerance_s)
    if live_s < math.inf:
        return live_s, heard_s
    earliest_s, latest_s = _within_spans(row, newest, shown_s, heard_s, tolerance_s)
    if row["count"] == 0 or read_s < spans[0]["first_s"]:
        # Nothing is known of that time, so the calibration is believed unless a later clock gainsays it.
        slack_s = tolerance_s + MOST_DRIFT * (spans[0]["first_s"] - read_s)
        if row["count"] and abs(shown_s - spans[0]["first_lead_s"] - read_s) < slack_s:
            earliest_s = min(earliest_s, read_s - tolerance_s - _lag_s(row, 0, heard_s))
            # What may have been a slower link may as well have been a step back.
            latest_s = max(latest_s, read_s + tolerance_s + _lag_s(row, 0, heard_s))
        elif newest < 0:
            return min(read_s, heard_s - _lag_s(row, 0, heard_s)), heard_s
    if earliest_s == math.inf:
        earliest_s = _break_began_s(row, newest, min(read_s, heard_s), heard_s, tolerance_s)
    # A break between that time and the receipt may have made the clock show the same time again.
    if newest >= 0 and spans[newest]["last_s"] < heard_s:
        latest_s = heard_s
    elif newest > 0:
        latest_s = max(latest_s, spans[newest]["first_s"])
    return earliest_s, heard_s if latest_s < earliest_s else min(latest_s, heard_s)


@kernel
def _last_begun(row: Record, time_s: float) -> int:
    """Return the last span that began by this time, or -1."""
    for index in range(row["count"] - 1, -1, -1):
        if row["spans"][index]["first_s"] <= time_s:
            return index
    return -1


@kernel
def _earliest_if_live_s(
    row: Record, newest: int, shown_s: float, heard_s: float, tolerance_s: float
) -> float:
    """Return a report's earliest time if it came with about the lead of its span, and else infinity."""
    if newest < 0:
        return math.inf
    span, lag_s = row["spans"][newest], _lag_s(row, newest, heard_s)
    made_s, slack_s = shown_s - _lead_at_s(span, heard_s), _bend_s(span, heard_s)
    # What came before this core began is not known to have been a break.
    is_within = heard_s <= span["last_s"] or not 0 < row["first_received_s"] <= heard_s
    if is_within and abs(made_s - heard_s) < tolerance_s + slack_s:
        drifted_s = span["drifted_s"] if 0 <= heard_s - span["resumed_s"] < steady_s(tolerance_s) else 0.0
        return float(min(made_s, heard_s) - slack_s - drifted_s - lag_s)
    # A report that a detector or one resend has held up is no backlog, unless many others are off too,
    # or one of them came too early or too late for that.
    is_alone = newest == row["count"] - 1 and row["num_off"] <= _HELD_UP_DELIVERIES
    is_alone &= row["peak_lead_s"] < span["lead_s"] + tolerance_s
    is_alone &= row["lowest_lead_s"] > span["lead_s"] - LONGEST_LAG_S
    if is_alone and heard_s > span["last_s"] and 0 < heard_s - made_s < LONGEST_LAG_S:
        return float(made_s - tolerance_s - MOST_DRIFT * (heard_s - span["last_s"]) - lag_s)
    return math.inf


@kernel
def _within_spans(
    row: Record, newest: int, shown_s: float, heard_s: float, tolerance_s: float
) -> tuple[float, float]:
    """Return bounds on when, in any span, the clock showed this time; infinity first if it never did."""
    earliest_s, latest_s = math.inf, -math.inf
    for index in range(newest + 1):
        span = row["spans"][index]
        made_s = shown_s - _lead_at_s(span, shown_s - _lead_at_s(span, heard_s))
        slack_s = tolerance_s + _bend_s(span, made_s)
        if span["first_s"] - slack_s < made_s < min(span["last_s"], heard_s) + slack_s:
            earliest_s = min(earliest_s, made_s - slack_s - _lag_s(row, index, heard_s))
            # What passed for drift in a silence may have been a step back, which this report came after.
            latest_s = max(latest_s, made_s + slack_s + span["hidden_s"])
    return earliest_s, latest_s


@kernel
def _break_began_s(row: Record, newest: int, time_s: float, heard_s: float, tolerance_s: float) -> float:
    """Return the start of the last break that began by this time; that time itself if none did."""
    lag_s = 0.0
    for index in range(newest, -1, -1):
        lag_s = max(lag_s, _lag_s(row, index, heard_s))
        if row["spans"][index]["last_s"] <= time_s:
            return float(row["spans"][index]["last_s"] - tolerance_s - lag_s)
    return time_s


@kernel
def _lag_s(row: Record, index: int, heard_s: float) -> float:
    """Return the link's longest lag in one of the spans, for a report that was heard at this time."""
    link, span, is_newest = row["link"], row["spans"][index], index >= row["count"] - 1
    if heard_s < link["unseen_since_s"]:
        return float(link["first_unseen_s"] + (link["lag_s"] if is_newest else span["lag_s"]))
    return float(most_lag_s(link) if is_newest else span["most_lag_s"])


@kernel
def has_open_break(row: Record, heard_s: float) -> bool:
    """Return whether further deliveries may yet say more of a report that was heard at this time."""
    return bool(row["count"] == 0 or row["spans"][row["count"] - 1]["last_s"] < heard_s)


@kernel
def _lead_at_s(span: Record, time_s: float) -> float:
    length_s = span["last_s"] - span["first_s"]
    share = min(max((span["last_s"] - time_s) / length_s, 0.0), 1.0) if length_s > 0 else 0.0
    return float(span["lead_s"] + share * (span["first_lead_s"] - span["lead_s"]))


@kernel
def _bend_s(span: Record, time_s: float) -> float:
    """Return how far a change of rate may have put the lead from the line between a span's ends."""
    return float(_RATE_CHANGE * max(min(time_s - span["first_s"], span["last_s"] - time_s), 0.0))


@kernel
def _foreseen(span: Record, time_s: float, tolerance_s: float) -> tuple[float, float]:
    """Return a span's lead as it would be at a later time, and how far drift may have taken it from that."""
    length_s, silence_s = span["last_s"] - span["first_s"], max(time_s - span["last_s"], 0.0)
    if length_s * (MOST_DRIFT - _RATE_CHANGE) <= tolerance_s:
        return span["lead_s"], MOST_DRIFT * silence_s
    rate = (span["lead_s"] - span["first_lead_s"]) / length_s
    return span["lead_s"] + rate * silence_s, (_RATE_CHANGE + tolerance_s / length_s) * silence_s


@kernel
def _excess_s(span: Record, lead_s: float, time_s: float, tolerance_s: float) -> float:
    """Return by how much a lead is too high for a span, or too low if negative; 0 if it is the span's."""
    foreseen_s, drift_s = _foreseen(span, time_s, tolerance_s)
    off_s = lead_s - foreseen_s
    return math.copysign(max(abs(off_s) - tolerance_s - drift_s, 0.0), off_s)


@kernel
def _extend(span: Record, lead_s: float, time_s: float, tolerance_s: float) -> None:
    foreseen_s, drift_s = _foreseen(span, time_s, tolerance_s)
    if time_s > span["resumed_s"] + steady_s(tolerance_s):
        span["resumed_s"], span["drifted_s"] = time_s, max(foreseen_s + drift_s - lead_s, 0.0)
    if drift_s > tolerance_s:
        span["hidden_s"] = max(span["hidden_s"], foreseen_s + drift_s - lead_s)
    gain = max(_LEAST_GAIN, drift_s / (drift_s + _LEAST_GAIN * tolerance_s))
    span["lead_s"], span["last_s"] = foreseen_s + gain * (lead_s - foreseen_s), max(time_s, span["last_s"])


@brief
def _follow(
    reports: Table, rows: Table, proven_lag: tuple[float, float], usual_lag_s: float, tolerance_s: float
) -> None:
    for i in range(len(reports)):
        fetch(rows[reports[min(i + _FETCHED_AHEAD, len(reports) - 1)]["array"]], _ROW_LINES)
        report, row = reports[i], rows[reports[i]["array"]]
        count, shown_s = row["count"], report["array_time_s"]
        span, heard_s = row["spans"][max(count - 1, 0)], report["received_s"] - report["age_s"]
        same_clock = count > 0 and (report["boot"] == row["boot"] or row["ignores_boots"])
        if same_clock and report["age_s"] > 0 and not _believes_age(row, report, tolerance_s):
            heard_s = report["received_s"]
        lead_s, gap_s = shown_s - heard_s, report["received_s"] - row["received_s"]
        row["first_received_s"] = row["first_received_s"] or report["received_s"]
        row["received_s"] = report["received_s"]
        returned = count > 0 and _excess_s(span, lead_s, heard_s, tolerance_s) == 0
        # A clock that is set at each boot often has about its old lead by chance.
        returned &= same_clock or row["num_off"] == 0
        if not returned or (row["num_off"] >= _DRAINING_DELIVERIES and gap_s < _DRAINING_GAP_S):
            held_s = _try(row["trial"], lead_s, heard_s, tolerance_s, row["num_off"] > 0)
            _note_off(row, report["boot"], lead_s, heard_s)
            if held_s <= (_RETURN_TOLERANCES * tolerance_s if returned else steady_s(tolerance_s)):
                continue
        unseen_s = (
            _unseen_s(row, lead_s, heard_s, returned, same_clock, tolerance_s) if count else usual_lag_s
        )
        raise_unseen(row["link"], unseen_s, span["last_s"], heard_s)
        if returned:
            _extend(span, lead_s, heard_s, tolerance_s)
        else:
            _begin_span(row, same_clock, heard_s, tolerance_s)
            # Earlier ages say nothing of a lead that begins without a stated wait.
            row["link"]["states_ages"] &= report["age_s"] > _LONGEST_AIRTIME_S
        follow_lead(row["link"], row["spans"][row["count"] - 1]["lead_s"], heard_s, tolerance_s)
        apply_proof(row["link"], proven_lag, tolerance_s)
        row["num_off"], row["boot"] = 0, report["boot"]


@kernel
def _believes_age(row: Record, report: Record, tolerance_s: float) -> bool:
    """Judge the age of a report from the newest span's boot, and note what that says of its array's ages.

    If by its age it came before its sound, the age is faulty or the clock has stepped forward.
    """
    span, received_s = row["spans"][row["count"] - 1], report["received_s"]
    heard_s, shown_s = received_s - report["age_s"], report["array_time_s"]
    excess_s = _excess_s(span, shown_s - heard_s, heard_s, tolerance_s)
    is_wait = report["age_s"] > _LONGEST_AIRTIME_S
    is_late = _excess_s(span, shown_s - received_s, received_s, tolerance_s) < -tolerance_s
    if is_wait and is_late and excess_s == 0:
        row["has_good_ages"] = True
    is_believed = excess_s <= 0 or row["has_good_ages"]
    row["link"]["states_ages"] = is_believed and (is_wait or row["link"]["states_ages"])
    return bool(is_believed)


@kernel
def _unseen_s(
    row: Record, lead_s: float, heard_s: float, returned: bool, same_clock: bool, tolerance_s: float
) -> float:
    """Return the unseen lag that a link may have once a delivery extends the newest span, or begins one."""
    span = row["spans"][row["count"] - 1]
    # The first report after a break was made after the last before it, so its lag has grown by no more.
    gap_s = (heard_s if returned else row["trial"]["first_s"]) - span["last_s"]
    has_one_cause = gap_s < _ONE_CAUSE_S and abs(lead_s - span["lead_s"]) < LONGEST_FALL_S
    if not (same_clock and (returned or has_one_cause)):
        return float(row["link"]["unseen_s"] + gap_s)
    if MOST_DRIFT * gap_s < tolerance_s / 2:
        return 0.0
    foreseen_s, drift_s = _foreseen(span, heard_s, tolerance_s)
    return foreseen_s + drift_s - lead_s


@kernel
def _note_off(row: Record, boot: int, lead_s: float, heard_s: float) -> None:
    is_first = row["num_off"] == 0 or (boot != row["peak_boot"] and not row["ignores_boots"])
    if is_first or lead_s > row["peak_lead_s"]:
        row["peak_lead_s"], row["peak_s"], row["peak_boot"] = lead_s, heard_s, boot
    row["lowest_lead_s"] = min(row["lowest_lead_s"], lead_s) if row["num_off"] else lead_s
    row["num_off"] += 1


@kernel
def _begin_span(row: Record, same_clock: bool, heard_s: float, tolerance_s: float) -> None:
    """Make the trial the newest span, and tell the link of the lead that its clock began with."""
    spans, link, lead_s = row["spans"], row["link"], row["trial"]["lead_s"]
    spans[max(row["count"] - 1, 0)]["lag_s"] = link["lag_s"]
    spans[max(row["count"] - 1, 0)]["most_lag_s"] = most_lag_s(link)
    if row["count"] == _KEPT_SPANS:
        for index in range(1, _KEPT_SPANS):
            spans[index - 1] = spans[index]
    row["count"] = min(row["count"] + 1, _KEPT_SPANS)
    spans[row["count"] - 1] = row["trial"]
    # No delay is negative, so even one delivery with a higher lead shows that the lead has fallen since. But
    # one between the old lead and the new is only a backlog's.
    has_fallen = row["peak_lead_s"] > (max(lead_s, link["lead_s"]) if same_clock else lead_s) + tolerance_s
    first_lead_s, first_s = (row["peak_lead_s"], row["peak_s"]) if has_fallen else (lead_s, heard_s)
    if not same_clock:
        link["lead_s"] = first_lead_s
    follow_lead(link, first_lead_s, first_s, tolerance_s)


@kernel
def _try(trial: Record, lead_s: float, heard_s: float, tolerance_s: float, begun: bool) -> float:
    """Take a delivery that extends no span. Return how long its lead has held."""
    # The first lead is the one compared, since the mean would follow a backlog that drains slowly.
    off_s = lead_s - trial["first_lead_s"]
    if begun and abs(off_s) < tolerance_s + MOST_DRIFT * (heard_s - trial["first_s"]):
        _extend(trial, lead_s, heard_s, tolerance_s)
        return float(heard_s - trial["first_s"])
    # A lower lead beside the trial's is that of a backlog beside live reports.
    if not begun or off_s > 0 or heard_s > trial["last_s"] + _DRAINING_GAP_S:
        trial["first_s"] = trial["last_s"] = trial["resumed_s"] = heard_s
        trial["first_lead_s"] = trial["lead_s"] = lead_s
        trial["drifted_s"] = trial["hidden_s"] = 0.0
    return 0.0
