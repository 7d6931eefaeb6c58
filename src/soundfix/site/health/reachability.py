"""Which arrays can deliver. A quiet forest is not an outage, so silence alone proves nothing.

An array is unreachable when it has
1. missed its heartbeats, if it sends any; or
2. stayed silent through located sounds that it should have heard; or
3. fallen unusually silent at the same moment as a patch of neighbours that did (2). Nothing is located
   inside a large outage, so only its rim can be caught out; this carries the verdict inward, and on from
   one part to the next.
It is reachable again with its next report.

An array that sends no heartbeats is *overdue* once it has been silent for far longer than is its habit, or
the whole site has. That is no proof of a fault, but nothing shows any more that it works.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined
from soundfix.site.epochs.epoch import Epoch

_MISSED_BEATS = 2.5  # one lost heartbeat is normal on a lossy radio; two in a row are rare
_BEAT_SLACK_S = 2.0  # for the radio's delay
_WRONG_BEATS = 10.0  # a gap this much longer doubles the estimate, which may have come from a burst at boot
_FIRST_BEATS = 3  # so many gaps may cut the estimate at once, as the first may have spanned an outage
# An array may say hello when it starts, and then beat at any phase. So its first gap only bounds its period,
# which is taken to be this quantile of all the arrays' gaps until it has shown a second.
_FLEET_QUANTILE = 0.9
# A gap counts if the array's clock and the receipts agree on it to this share, and the radio's delay.
_BEAT_DISAGREEMENT = 0.5
_CODES_AN_OCTAVE = 12  # a gap is stored in one byte, by its logarithm
LEAST_SKIP_S = 5.0
"""A shorter time in which no core listened changes no verdict."""
_MANY_SHARE = 0.1  # of the arrays; fewer change no region's published state
_MANY_ARRAYS = 10  # the same for a small region of a large site
# A sound counts against a silent array only once its report would have arrived.
_GRACE_S = 3.0
# An array is caught out when a reachable one would stay so silent less than once in e^this times.
_CAUGHT_NATS = 4.0
_SUREST_HEARING = 0.8  # even beside a sound, an array may be shadowed, busy or unlucky
_FALL_OFF = 4.0  # the chance of hearing is taken as 1 / (1 + (range / half range)^this)
_NEAREST_TO_SOUND = 12  # farther arrays too seldom hear it for their silence to tell
# Sounds from one spot are missed for one reason, so a cell of this size counts once in this time.
_SPOT_M, _SPOT_S = 100.0, 20.0
_NEIGHBOURS = 8  # the ring round an array, through which a verdict spreads
_WITNESS_NEIGHBOURS = 2  # caught out too; a lone dead array says nothing about its district
# Silence is unusual at this many times the gap that a random moment falls in: e^-5 of steady traffic.
_UNUSUAL_GAPS = 2.5
_GAP_MEMORY = 0.05  # weight of the newest gap in an array's running mean
_FIRST_GAP_S = 3.0  # taken for an array's usual gap until it has shown its own
_SPREAD_S = 5.0  # arrays cut off together were last heard within their usual gaps and this of each other
_OVERDUE_GAPS = 5.0  # times the gap that a random moment falls in: e^-10 of steady traffic
_LEAST_PATIENCE_S = 20.0  # a lull in busy traffic is shorter, and an outage must show within 30 s
_MOST_PATIENCE_S = 3600.0  # an older report says little about the present, whatever the array's habit

_ROW = np.dtype(
    [
        ("heard_s", "f8"),
        ("gap_s", "f8"),  # running means of the gap between its reports, and of its square
        ("gap_s2", "f8"),
        ("num_gaps", "i8"),
        ("told_patience_s", "f8"),  # another core's, which serves until those means have settled
        ("beat_s", "f8"),  # its last heartbeat, by its own clock and by receipt
        ("beat_received_s", "f8"),
        ("beat_gap_s", "f8"),  # the running mean of the gap between them, and how many it rests on
        ("num_beat_gaps", "i8"),
        ("last_id", "i8"),
        ("missed_nats", "f8"),
        ("unreachable", "?"),
        ("overdue", "?"),
    ]
)


class Verdicts(msgspec.Struct, frozen=True):
    """What one core hands on to others. It is stored in the checkpoint."""

    unreachable: list[int] = []
    judged_id: int = 2**63 - 1
    """No report from this one on had been heard."""
    beat_gaps: bytes = b""
    """By array: a code for the usual gap between its heartbeats, or 0."""
    patiences: bytes = b""
    """By array: a code for the silence that makes it overdue, or 0 if that is the least."""
    overdue: bytes = b""
    """A bit for each array."""

    def overdue_arrays(self) -> Ints:
        """Return the arrays that were overdue."""
        return np.flatnonzero(np.unpackbits(np.frombuffer(self.overdue, np.uint8)))


class Survey(NamedTuple):
    """An index of an epoch's placed arrays."""

    epoch: Epoch
    tree: cKDTree
    neighbours: Ints


@compiled
def _take(reports: Table, rows: Table, site: Table, fleet_gap_s: float) -> None:
    """Bring the arrays' rows, and the one row of the site, up to the last of these reports."""
    for report in reports[::-1]:
        # Receipts never fall, so only each array's newest report teaches it a gap.
        _learn_gap(rows[report["array"]], report["received_s"])
    _learn_gap(site[0], reports["received_s"].max())
    for report in reports:
        row = rows[report["array"]]
        row["last_id"], row["missed_nats"] = report["id"], 0.0
        row["unreachable"] = row["overdue"] = False
        if report["kind"] == HEARTBEAT_KIND:
            _take_beat(report, row, fleet_gap_s)


@kernel
def _learn_gap(row: Record, heard_s: float) -> None:
    """Bring a row up to a time of hearing. An outage's gap says nothing about its habits."""
    gap_s = heard_s - row["heard_s"]
    if gap_s > 0:
        row["heard_s"] = heard_s
        if not row["unreachable"]:
            row["gap_s"] += _GAP_MEMORY * (gap_s - row["gap_s"])
            row["gap_s2"] += _GAP_MEMORY * (gap_s**2 - row["gap_s2"])
            row["num_gaps"] += 1


@kernel
def _take_beat(report: Record, row: Record, fleet_gap_s: float) -> None:
    """A clock that has been set gives a false gap, and so do the receipts of a backlog."""
    gap_s, usual_s = report["array_time_s"] - row["beat_s"], row["beat_gap_s"]
    apart_s = report["received_s"] - row["beat_received_s"]
    row["beat_s"], row["beat_received_s"] = report["array_time_s"], report["received_s"]
    if gap_s >= 0 and abs(gap_s - apart_s) <= _BEAT_DISAGREEMENT * max(gap_s, apart_s) + _BEAT_SLACK_S:
        # The estimate usually moves a tenth at most, as a gap may span lost heartbeats.
        shortest_s = 0.9 * usual_s if row["num_beat_gaps"] >= _FIRST_BEATS else 0.0
        longest_s = max(2 * usual_s, 1.0) if gap_s > _WRONG_BEATS * usual_s else 1.1 * usual_s
        if row["num_beat_gaps"] < _FIRST_BEATS:
            longest_s = max(longest_s, fleet_gap_s)
        row["beat_gap_s"] = gap_s if np.isnan(usual_s) else min(max(gap_s, shortest_s), longest_s)
        row["num_beat_gaps"] += 1


class Reachability:
    """Follows every array of the roster. Times are on the clock of `received_s`."""

    def __init__(self) -> None:
        self._rows = np.zeros(0, _ROW)
        self._site = np.zeros(0, _ROW)
        """One row for all the arrays' reports together, whose end shows far sooner than any one array's."""
        self.overdue = np.zeros(0, np.bool_)
        """By array, as of the last `judge`."""
        self._fleet_gap_s = 0.0
        self._believed: list[tuple[Ints, Verdicts]] = []
        self._reports: list[Table] = []
        self._sounds: list[tuple[float, float, float, float]] = []
        self._spots: set[tuple[int, int, int]] = set()
        self._spots_since_s = -np.inf
        self.surveyed: Survey | None = None
        """The last `survey`. A caller that has made the next beforehand may set it."""

    def survey(self, epoch: Epoch) -> Survey | None:
        """Index the placed arrays, unless they are too few, or have moved by only a calibration's noise."""
        if len(epoch.placed) <= _NEAREST_TO_SOUND:
            return None
        last, ground_m = self.surveyed, epoch.placed_ground_m
        same_arrays = last and np.array_equal(epoch.placed, last.epoch.placed)
        if (
            last
            and same_arrays
            and (epoch is last.epoch or np.abs(ground_m - last.tree.data).max() <= _SPOT_M)
        ):
            return last._replace(epoch=epoch)
        tree = cKDTree(ground_m)
        return Survey(epoch, tree, tree.query(ground_m, _NEIGHBOURS + 1)[1][:, 1:])

    def believe(self, arrays: Ints, verdicts: Verdicts) -> None:
        """Take another core's verdicts on some arrays. Each stands until a report that it had not heard."""
        self._believed.append((arrays, verdicts))

    def take_witnesses(self, arrays: Ints, judged_id: int) -> None:
        """Count as caught out some arrays that their own part found unreachable, before this report.

        Only those count whose silence this core has seen begin, since a verdict spreads by that moment.
        """
        last_ids = self._rows["last_id"][arrays := arrays[arrays < len(self._rows)]]
        self._rows["missed_nats"][arrays[(last_ids >= 0) & (last_ids < judged_id)]] = np.inf

    def resume(self, arrays: Ints, now_s: float) -> None:
        """Say that these arrays' reports have not been given for a while, which was no silence of theirs."""
        arrays = arrays[arrays < len(self._rows)]
        self._rows[arrays] = _new_rows(len(arrays), now_s)

    def verdicts(self, next_report_id: int) -> Verdicts:
        """Return those of the last `judge`, which had heard all reports before this one."""
        rows, patience_s = self._rows, _patience_s(self._rows)
        unusual = (patience_s > _LEAST_PATIENCE_S) & (patience_s < np.inf)
        return Verdicts(
            np.flatnonzero(rows["unreachable"]).tolist(),
            next_report_id,
            _encode(self._beat_gaps_s()),
            _encode(np.where(unusual, patience_s, np.nan)),
            np.packbits(self.overdue).tobytes().rstrip(b"\0"),
        )

    def outlook(self) -> tuple[float, Mask]:
        """Return the earliest time by which silence can change the verdicts on many arrays.

        Return also the arrays whose next report may do so: those that send no heartbeats, and those that are
        unreachable now. Either count only if they are many, since fewer change no region's state.
        """
        rows, site = self._rows, self._site
        many = min(math.ceil(_MANY_SHARE * len(rows)), _MANY_ARRAYS)
        beatless, cut_off = np.isnan(rows["beat_gap_s"]), rows["unreachable"]
        missed_s = np.sort(np.append(self._missed_s()[~cut_off & ~beatless], np.full(many + 1, np.inf)))
        until_s, awaited = float(missed_s[max(many - 1, 0)]), cut_off & (cut_off.sum() >= many)
        if beatless.sum() < many:
            return until_s, awaited
        waiting = rows[beatless & ~self.overdue]
        watched = joined(waiting, site) if np.isnan(waiting["beat_s"]).any() else waiting
        return float((watched["heard_s"] + _patience_s(watched)).min(initial=until_s)), awaited | beatless

    def skip(self, leap_s: float) -> None:
        """Say that the clock has leapt over a time in which no core listened, which is no array's silence."""
        if leap_s > LEAST_SKIP_S:
            self._rows["heard_s"] += leap_s
            self._site["heard_s"] += leap_s

    def hear(self, reports: Table) -> None:
        """Take new reports, heartbeats included."""
        self._reports.append(reports)

    def witness(self, proposals: list[Proposal], epoch: Epoch) -> None:
        """Take located sounds."""
        for proposal in proposals:
            if fix := proposal.fix:
                spot = (proposal.region, round(fix.x_m / _SPOT_M), round(fix.y_m / _SPOT_M))
                if spot not in self._spots:
                    self._spots.add(spot)
                    x_m, y_m = epoch.point_on_plane(fix.x_m, fix.y_m, proposal.region)
                    self._sounds.append(
                        (proposal.time_s, x_m, y_m, epoch.calibration.noise.half_range_m[proposal.kind])
                    )

    def judge(self, now_s: float, num_arrays: int, epoch: Epoch) -> Mask:
        """Return, by array, whether it is reachable. Call it about once a second."""
        self._grow(now_s, max(num_arrays, len(epoch.calibration.arrays)))
        if self._reports:
            _take(joined(*self._reports), self._rows, self._site, self._fleet_gap_s)
            self._reports = []
        while self._believed:
            self._adopt(*self._believed.pop(0))
        self._learn_fleet_gap(now_s)
        rows = self._rows
        rows["unreachable"] |= now_s > self._missed_s()
        rows["overdue"] |= now_s - rows["heard_s"] > _patience_s(rows)
        hushed = (now_s - self._site["heard_s"] > _patience_s(self._site)).any()
        self.overdue = rows["overdue"] | (hushed & np.isnan(rows["beat_gap_s"]) & np.isnan(rows["beat_s"]))
        self.surveyed = self.survey(epoch)
        if self.surveyed:
            if self._sounds:
                self._count_misses(now_s, epoch, self.surveyed.tree)
            self._spread(now_s, epoch, self.surveyed.neighbours)
        self._sounds = [sound for sound in self._sounds if sound[0] > now_s - _GRACE_S]
        if now_s - self._spots_since_s > _SPOT_S:
            self._spots, self._spots_since_s = set(), now_s
        return ~rows["unreachable"]

    def _missed_s(self) -> Floats:
        """Return, by array, when it will have missed its heartbeats; NaN if it sends none."""
        return np.asarray(self._rows["heard_s"] + _MISSED_BEATS * self._beat_gaps_s() + _BEAT_SLACK_S)

    def _beat_gaps_s(self) -> Floats:
        gaps_s = self._rows["beat_gap_s"]
        return np.where(self._rows["num_beat_gaps"] == 1, np.maximum(gaps_s, self._fleet_gap_s), gaps_s)

    def _learn_fleet_gap(self, now_s: float) -> None:
        """An array that has beaten only once has a gap at least as long as its silence since."""
        rows = self._rows
        if ((rows["num_beat_gaps"] > 0) & (rows["num_beat_gaps"] < _FIRST_BEATS)).any():
            gaps_s = np.where(
                np.isnan(rows["beat_gap_s"]), now_s - rows["beat_received_s"], rows["beat_gap_s"]
            )
            self._fleet_gap_s = float(np.nanquantile(gaps_s, _FLEET_QUANTILE))

    def _grow(self, now_s: float, num_arrays: int) -> None:
        if num_arrays > len(self._rows):
            new = _new_rows(num_arrays - len(self._rows), now_s)
            self._rows = np.concatenate([self._rows, new])
            self._site = self._site if len(self._site) else new[:1]

    def _adopt(self, arrays: Ints, verdicts: Verdicts) -> None:
        rows = self._rows
        for name, listed in (("unreachable", verdicts.unreachable), ("overdue", verdicts.overdue_arrays())):
            said = arrays[np.isin(arrays, listed)]
            rows[name][said] |= rows["last_id"][said] < verdicts.judged_id
        gaps_s = _decode(verdicts.beat_gaps.ljust(len(rows), b"\0"))
        new = arrays[(gaps_s[arrays] >= 0) & (rows["num_beat_gaps"][arrays] < _FIRST_BEATS)]
        rows["beat_gap_s"][new] = gaps_s[new]
        rows["told_patience_s"][arrays] = _decode(verdicts.patiences.ljust(len(rows), b"\0"))[arrays]

    def _count_misses(self, now_s: float, epoch: Epoch, tree: cKDTree) -> None:
        sounds = np.array([sound for sound in self._sounds if sound[0] <= now_s - _GRACE_S]).reshape(-1, 4)
        range_m, nearest = tree.query(sounds[:, 1:3], _NEAREST_TO_SOUND)
        arrays = epoch.placed[nearest]
        range_scales = epoch.calibration.placements["range_scale"][
            epoch.calibration.arrays["placement"][arrays]
        ]
        range_scales = np.where(range_scales > 0, range_scales, 1.0)  # 0 until it has been learned
        hearing = _SUREST_HEARING / (1 + (range_m / (sounds[:, 3:] * range_scales)) ** _FALL_OFF)
        silent = self._rows["heard_s"][arrays] < sounds[:, :1]
        np.add.at(self._rows["missed_nats"], arrays[silent], -np.log1p(-hearing[silent]))

    def _spread(self, now_s: float, epoch: Epoch, neighbours: Ints) -> None:
        if not (caught := self._rows["missed_nats"][epoch.placed] > _CAUGHT_NATS).any():
            return
        witnesses = caught.copy()
        witnesses[caught] = caught[neighbours[caught]].sum(axis=1) >= _WITNESS_NEIGHBOURS
        if witnesses.any():
            rows, placed = self._rows, epoch.placed
            heard_s, patience_s = (
                rows["heard_s"][placed],
                (_UNUSUAL_GAPS * rows["gap_s2"] / rows["gap_s"])[placed],
            )
            silent = caught | (now_s - heard_s > patience_s)
            one = np.repeat(np.flatnonzero(silent), neighbours.shape[1])
            other = neighbours[silent].ravel()
            together = silent[other] & (np.abs(heard_s[one] - heard_s[other]) < patience_s[one] + _SPREAD_S)
            pairs = one[together], other[together]
            links = coo_array((np.ones(len(pairs[0])), pairs), shape=(len(placed),) * 2)
            _, patches = connected_components(links, directed=False)
            caught |= np.isin(patches, patches[witnesses])
        self._rows["unreachable"][epoch.placed[caught]] = True


def _new_rows(count: int, now_s: float) -> Table:
    new = np.zeros(count, _ROW)
    new["heard_s"], new["last_id"] = now_s, -1
    new["gap_s"], new["gap_s2"] = _FIRST_GAP_S / 2, _FIRST_GAP_S**2 / 2
    new["beat_s"] = new["beat_received_s"] = new["beat_gap_s"] = np.nan
    return new


@compiled
def _patience_s(rows: Table) -> Floats:
    """Return the silence that makes each row overdue. Heartbeats have a rule of their own."""
    patience_s = np.empty(len(rows))
    for number, row in enumerate(rows):
        if not np.isnan(row["beat_gap_s"]):
            patience_s[number] = np.inf
        elif not np.isnan(row["beat_s"]):
            patience_s[number] = _MOST_PATIENCE_S
        else:
            told_s = row["told_patience_s"] * (row["num_gaps"] * _GAP_MEMORY < 1)
            habit_s = max(_OVERDUE_GAPS * row["gap_s2"] / row["gap_s"], told_s)
            patience_s[number] = min(max(habit_s, _LEAST_PATIENCE_S), _MOST_PATIENCE_S)
    return patience_s


def _encode(spans_s: Floats) -> bytes:
    """Return a byte for each span of time, with 0 for NaN and none for the last of those."""
    codes = np.nan_to_num(1 + _CODES_AN_OCTAVE * np.log2(1 + spans_s))
    return bytes(codes.round().clip(0, 255).astype(np.uint8).tobytes().rstrip(b"\0"))


def _decode(codes: bytes) -> Floats:
    """Return the spans of time again. What was NaN is negative."""
    return np.asarray(2 ** ((np.frombuffer(codes, np.uint8) - 1.0) / _CODES_AN_OCTAVE) - 1)
