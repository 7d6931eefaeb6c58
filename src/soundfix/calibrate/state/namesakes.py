"""Notices two devices that report under one name, from their counters and clocks alone.

Each name's detections are sorted into two *streams*, each of one boot and a rising counter. A name is shared
when its streams take turns, and the clocks of both keep pace with the service's. One device gives two streams
as well, when it sends a backlog beside its live reports, but a backlog seldom keeps such pace.
One that does is known by its counter and its times, which both fill a gap that the live reports left.

Two devices that were flashed and switched on alike have counters too near to be sorted. Then one counter
goes over the values that the other has just used, in order, which also makes a name shared.

One device that counts each kind of sound apart gives both signs. So within one boot they are believed only
while the reports of one kind also contradict each other, as those of one counter and one clock cannot.
"""

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Reason
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined

# A stream's counter may fall back so far, for a report that was held up, and rise so far over lost ones.
_SEQS_BACK = 8
_SEQS_ON = 32
_APART_SEQS = 48  # nearer streams may be one counter, out of order; two devices' soon drift this far apart
_NEXT_SEQS = 3  # reports that were held up are scattered along a counter, and seldom this close
# In rain a report may be held up behind this many. It would displace a stream every few seconds, so it is
# passed over if the two have taken a turn this lately.
_HELD_SEQS = 200
_TURN_GAP_S = 5.0
# A stream that has gained or lost this much on the service's clock is a backlog, and begins again.
_GAINED_S = 3.0
_LOST_S = LONGEST_DELAY_S
# Each stream must take so many turns, over so long. A wrap or a reboot gives one or two. Where the clocks are
# as far apart as a backlog is late, it takes longer to be sure.
_TURNS = 3
_SPAN_S = 20.0
_FAR_SPAN_S = 100.0
# So many values of a counter are remembered, and so many that are used again show two counters.
_USED_SEQS = 62
_REUSED_SEQS = 12
# A name is its device's own again when one stream has gone on alone for so many reports and so long.
_ALONE_REPORTS = 60
_ALONE_S = 600.0
# So many kinds of sound are followed for each name. A further kind displaces one of them.
_KINDS = 8
# A wrap or a step of the clock is one contradiction. It takes two within about seven reports of a kind.
_CONTRADICTIONS_KEPT = 0.9
_TELLING_CONTRADICTIONS = 1.45

_STREAM = np.dtype(
    [
        ("boot", "i8"),
        ("seq", "i8"),
        ("lead_s", "f8"),  # the first report's time less its receipt
        ("num_turns", "i8"),
    ],
    align=True,
)
_MARK = np.dtype([("boot", "i8"), ("seq", "i8"), ("array_time_s", "f8"), ("lead_s", "f8")], align=True)
_KIND = np.dtype(
    [("kind", "i4"), ("contradictions", "f4"), ("boot", "i8"), ("seq", "i8"), ("array_time_s", "f8")],
    align=True,
)
_NAME = np.dtype(
    [
        ("kinds", _KIND, _KINDS),  # the last report of each kind
        ("used_kinds", "i4", _USED_SEQS),  # of the first report with each recent value of the counter
        ("num_reused_alike", "i8"),  # how many of the values that were reused had the same kind both times
        ("live", _MARK),  # the last report that was not late
        ("gap", _MARK, 2),  # the last two such in a row that had many counts between them, and one clock
        ("streams", _STREAM, 2),
        ("last", "i8"),  # the stream that was last heard
        ("since_s", "f8"),  # when the younger stream began
        ("turned_s", "f8"),  # the last turn, and the reports since
        ("num_alone", "i8"),
        ("top_seq", "i8"),  # the highest lately
        ("top_lead_s", "f8"),
        ("used", "i8"),  # bit k is set if the value k below that has been used
        ("risen", "?"),  # the highest has risen since the last value that was used again
        ("reused_seq", "i8"),
        ("num_reused", "i8"),  # in order; one out of order halves it
        ("shared", "?"),
    ],
    align=True,
)


class Namesakes:
    """Knows which of a working map's names are shared."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._names = working_map, np.zeros(len(working_map.arrays), _NAME)
        self._names["shared"] = working_map.arrays["reason"] == Reason.SHARED_NAME

    @property
    def shared(self) -> Mask:
        """By array."""
        return self._names["shared"]

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id."""
        if (num_new := len(self._working_map.arrays) - len(self._names)) > 0:
            self._names = joined(self._names, np.zeros(num_new, _NAME))
        _follow(reports, self._names)


@compiled
def _follow(reports: Table, names: Table) -> None:
    for i in range(len(reports)):
        report = reports[i]
        if report["kind"] == HEARTBEAT_KIND:  # some devices count these apart
            continue
        name = names[report["array"]]
        if _fills_gap(name, report):
            continue
        _note_live(name, report)
        is_contradicted = _note_kind(name, report)
        streams, last, now_s = name["streams"], name["last"], report["received_s"]
        gap, other_gap = _gap(streams[last], report), _gap(streams[1 - last], report)
        if min(gap, other_gap) > _SEQS_ON and _is_straggler(name, report):
            _note_reuse(name, report, is_contradicted)
            continue
        own = last if gap <= other_gap and gap <= _SEQS_ON else 1 - last
        stream, other = streams[own], streams[1 - own]
        lead_s = report["array_time_s"] - now_s
        if min(gap, other_gap) > _SEQS_ON or not -_LOST_S < lead_s - stream["lead_s"] < _GAINED_S:
            stream["boot"], stream["seq"], stream["lead_s"] = report["boot"], report["seq"], lead_s
            stream["num_turns"], other["num_turns"], name["since_s"] = 0, 0, now_s
        elif own != last and 0 < report["seq"] - stream["seq"] <= _NEXT_SEQS:
            stream["num_turns"] += 1
            name["turned_s"], name["num_alone"] = now_s, 0
            turns = min(stream["num_turns"], other["num_turns"])
            span_s = _FAR_SPAN_S if abs(stream["lead_s"] - other["lead_s"]) > _LOST_S else _SPAN_S
            apart = is_contradicted and abs(stream["seq"] - other["seq"]) > _APART_SEQS
            apart |= stream["boot"] != other["boot"]
            name["shared"] |= apart and turns >= _TURNS and now_s - name["since_s"] > span_s
        stream["seq"] = max(stream["seq"], report["seq"])
        if name["num_alone"] == 0:
            name["turned_s"] = now_s
        _note_reuse(name, report, is_contradicted)
        name["last"], name["num_alone"] = own, name["num_alone"] + 1
        if name["num_alone"] > _ALONE_REPORTS and now_s - name["turned_s"] > _ALONE_S:
            name["shared"], stream["num_turns"], other["num_turns"] = False, 0, 0


@kernel
def _note_kind(name: Table, report: Table) -> bool:
    """Return whether the reports of this one's kind have lately been more than one counter's."""
    last = name["kinds"][report["kind"] % _KINDS]
    ahead, later_s = report["seq"] - last["seq"], report["array_time_s"] - last["array_time_s"]
    last["contradictions"] *= _CONTRADICTIONS_KEPT
    if last["kind"] == report["kind"] and last["boot"] == report["boot"]:
        # A counter that simply goes on contradicts no time, since reports may be numbered as they are sent.
        goes_on = 0 < ahead <= _NEXT_SEQS
        last["contradictions"] += (ahead * later_s <= 0 and not goes_on) or ahead < -_APART_SEQS
    last["kind"], last["boot"], last["seq"] = report["kind"], report["boot"], report["seq"]
    last["array_time_s"] = report["array_time_s"]
    return bool(last["contradictions"] > _TELLING_CONTRADICTIONS)


@kernel
def _fills_gap(name: Table, report: Table) -> bool:
    before, after = name["gap"][0], name["gap"][1]
    counted = report["boot"] == after["boot"] and before["seq"] < report["seq"] < after["seq"]
    return bool(counted and before["array_time_s"] < report["array_time_s"] < after["array_time_s"])


@kernel
def _note_live(name: Table, report: Table) -> None:
    live, lead_s = name["live"], report["array_time_s"] - report["received_s"]
    rise_s = lead_s - live["lead_s"] if report["boot"] == live["boot"] and live["seq"] else np.inf
    if rise_s < -_LOST_S:
        return
    left_gap = rise_s < _LOST_S and report["seq"] > live["seq"] + _SEQS_ON
    left_gap &= report["array_time_s"] > live["array_time_s"] + _LOST_S
    if left_gap:
        name["gap"][0] = live
    live["boot"], live["seq"], live["lead_s"] = report["boot"], report["seq"], lead_s
    live["array_time_s"] = report["array_time_s"]
    if left_gap:
        name["gap"][1] = live


@kernel
def _is_straggler(name: Table, report: Table) -> bool:
    """Whether a report that fits neither stream was held up behind one, while both are taking turns."""
    taking_turns, behind = report["received_s"] - name["turned_s"] < _TURN_GAP_S, False
    for index in range(2):
        stream = name["streams"][index]
        taking_turns &= stream["num_turns"] > 0
        behind |= report["boot"] == stream["boot"] and 0 < stream["seq"] - report["seq"] <= _HELD_SEQS
    return bool(taking_turns and behind)


@kernel
def _note_reuse(name: Table, report: Table, is_contradicted: bool) -> None:
    behind, lead_s = name["top_seq"] - report["seq"], report["array_time_s"] - report["received_s"]
    slot = report["seq"] % _USED_SEQS
    # A backlog from before a wrap goes over the same values too, but much later.
    if not -_USED_SEQS < behind < _USED_SEQS or abs(lead_s - name["top_lead_s"]) > _LOST_S:
        name["top_seq"], name["top_lead_s"], name["used"], name["num_reused"] = report["seq"], lead_s, 1, 0
    elif behind < 0:
        name["top_seq"], name["used"], name["risen"] = report["seq"], name["used"] << -behind | 1, True
    elif behind > 0 and name["used"] >> behind & 1:
        # A counter that wraps after a few values uses them again too, but its highest never rises.
        in_order = 0 < report["seq"] - name["reused_seq"] <= _NEXT_SEQS
        name["num_reused"] = name["num_reused"] + name["risen"] if in_order else name["num_reused"] // 2
        name["reused_seq"], name["risen"] = report["seq"], False
        num_alike = name["num_reused_alike"] + (name["used_kinds"][slot] == report["kind"])
        name["num_reused_alike"] = min(num_alike, name["num_reused"])
        if name["num_reused"] >= _REUSED_SEQS and (is_contradicted or 3 * num_alike >= name["num_reused"]):
            name["shared"], name["turned_s"], name["num_alone"] = True, report["received_s"], 0
        return
    else:
        name["used"] |= 1 << behind
    name["used_kinds"][slot] = report["kind"]


@kernel
def _gap(stream: Table, report: Table) -> int:
    """Return how far a report's counter is from a stream's next; more than _SEQS_ON if it is not of it."""
    ahead = report["seq"] - stream["seq"]
    fits = report["boot"] == stream["boot"] and -_SEQS_BACK <= ahead <= _SEQS_ON
    return int(abs(ahead - 1)) if fits else _SEQS_ON + 1
