"""Decides whether some detections are a *burst*: one sound on the ground, or a volley.

Three other causes are ruled out. Strays would hardly ever come so thickly, at the site's usual or present
rate. Rain or birdsong that has only just begun would go on, all over the site, under mixed labels. Thunder
and aircraft are heard from above, or far beyond a shot's range. The figures behind the limits are in
journal/shots-with-no-position.md.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

import numpy as np
from scipy.special import bdtrc, betainc, betaln, pdtrc

from soundfix.locate.clutter.rumbles import RUMBLE_S, is_rumble_of, may_be_rumble
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND
from soundfix.site.bursts.background import Background

WINDOW_S = 3.5
"""Sound crosses the range of hearing in less than this, with a radio's own delay added."""
LOOKS_S = (4.5, 7.0, 12.0)
"""A detection is looked at when it is this old. The later looks have the reports of a slow radio too."""
VOLLEY_S = 12.0
"""Detections this near a burst may be of the same volley, and are not its background."""
LEAST_FLANK_S = 5.0
"""It takes this much listening, further off than that, to tell a burst from steady traffic."""
LEAST_HEARERS = 3
LEAST_ARRAYS = 4
"""What so many arrays heard must have a line."""
LEAST_NOISE = 12
"""So many other detections in the last half minute can hide a shot."""
SAW_REPORTS = 2
"""An array that has called so many others from one direction a saw is hearing one there."""
SAME_WAY = 0.9
"""Two directions from one source have at least this cosine."""
_REACH_M = 2000.0  # between two arrays that hear one sound
_FALSE_BURSTS_HZ = 0.001 / 86_400  # strays may make a burst of any one size this often
_CHANCE_STRAYS = 2  # so many in the last half minute show no rise of the background
_EBB_SIGMAS = 3.0  # A surge is over as far as the last half minute falls short of it by more than this.
# The start of a surge may look like a sound with this chance while there is a look to come, and at the last.
_ONSET_CHANCES = (1e-5, 3e-5)
_PLAIN_LABELS_CHANCE = 0.005  # Labels alone will do at the last, as when all of a small site hears a saw.
_LEAST_SPAN_S = 1.5  # A radio may bunch the strays of this long.
_LABELS_WEIGHT = 6.0  # The labels of past strays say as much of a new surge's as would so many of its own.
# Of so many further reports of a burst's hearers, this share point as their first did, unless it is raining.
_FEWEST_FURTHER, _LEAST_STEADY_SHARE = 8, 0.35
_CIRCLES = 3.0  # Trying every radius round the hearers is worth about so many independent tries.
# Hearers are scattered if chance would put them as close more often than this, and half are this far out.
_SCATTERED_CHANCE, _SCATTERED_M = 0.01, 550.0
_KNOWN_SHARE = 0.78  # Scattered hearers that agree on a label so well may have wrong ties, or hear two saws.
# A gun beyond the rim scatters its hearers too, over one side of the site, which chance does this often.
# This share of them call it a shot and hear it from under this sine, and no thunder has come for this long.
_ONE_SIDE_CHANCE, _LOW_SHOT_SHARE, _LOW_SINE, _STORM_S = 0.3, 0.6, 0.15, 600.0
# A shot has reached nearly all its hearers this long after the third. Thunder goes on to the whole site.
_SPREADING_S = 2.5
_MOST_HEARING_SHARE = 0.85  # of the neighbours; a shot that more of them hear is among dense arrays
_MOST_LATE_SHARE = 0.2  # of that shot's hearers come later
_FEW_NEIGHBOURS = 20  # An ordinary shot may reach all of so small a group of arrays.
_MOST_HEARERS = 45  # of one shot, at the usual density of arrays
_VOLLEY_LATE_SHARE = 0.5  # of a volley's hearers come later, since its further shots reach a few more arrays
_STEEP_SINE = 0.4  # of an elevation; the tilt of an array seldom makes a sound on the ground seem so high
_MOST_STEEP_SHARE = 0.7  # of the hearers, which allows for flat arrays that guess at elevations
_LEAST_ALIKE_SHARE = 0.5  # of the labels; detectors disagree about a sound that they do not know
_AFTERMATH_CHANCE = 1e-3  # One noise may have more shots among its first labels with this chance.
_IN_NOISE_CHANCE = 1e-6  # A noise may bunch its shots as a burst does with this chance.
_RUN_GAP_S = 0.7  # Quick fire has shorter gaps, even at an array that misses some rounds.

DETECTION = np.dtype(
    [
        ("id", "i8"),
        ("array", "i8"),
        ("kind", "i8"),
        ("doa", "f4", 3),
        ("level_db", "f4"),
        ("duration_s", "f4"),
        ("made_s", "f8"),  # when it would have come, had its radio been at its quickest
        ("looks", "i8"),
        ("waits_until_s", "f8"),  # it is of a burst that a later look must decide
        ("dismissed", "?"),  # it came with others that are no shot
        ("claimed", "?"),  # it belongs to a burst or to an event
        ("owned", "?"),  # it belongs to an event
        ("accounted", "?"),  # the last account has made it part of a burst
    ]
)


class Role(Enum):
    """Which search has found a burst."""

    FIRST = auto()
    REST = auto()
    """The last account, among what no event explains."""
    BESIDE = auto()
    """The last account. It is all that some shots have left over, and may be no sound of its own."""
    STEADY = auto()
    """The last account. It is some seconds of a saw that goes on."""


class Burst(NamedTuple):
    """Detections that are nearly sure to be of a sound, or of a volley."""

    report_ids: list[int]
    """Rising."""
    earlier_ids: list[int]
    """The neighbours' other detections of that moment and just before, which are of bursts or events."""
    hearers: Ints
    """In the order in which they heard it."""
    kind: int
    heard_s: float
    """When the median hearer did."""
    has_strays: bool = False
    """Some of its reports may be of a noise, so it says nothing of the map."""
    role: Role = Role.FIRST
    is_crowded: bool = False
    """It is from among many sounds, so its reports may be of several."""
    is_distant: bool = False
    """The map shows it to be from beyond the earshot of every array."""
    source_lat_lon: tuple[float, float] | None = None
    """Roughly where such a burst is from, if the map is tied."""

    @property
    def span(self) -> range:
        """The ids from its first report to its last."""
        return range(self.report_ids[0], self.report_ids[-1] + 1)


class Search:
    """Looks at detections in the order in which they were made."""

    def __init__(self, background: Background) -> None:
        self._background = background
        self.aloft_s = -math.inf
        """When thunder or an aircraft was last heard. What follows at once is more of it."""

    def burst_from(
        self, heard: Table, first: int, places_m: Floats, since_s: float, now_s: float
    ) -> Burst | None:
        """Return the burst that begins with one of some `DETECTION` rows, and mark its own as claimed.

        They are all that were made between two times, in order. `places_m` is (arrays, 3), NaN if unknown.
        """
        found = self._lone_burst(heard, first, places_m, since_s, now_s)
        # What stands out from the noise without the help of labels is judged by all of its hearers.
        is_judged = (
            now_s <= heard["waits_until_s"][first] or abs(heard["made_s"][first] - self.aloft_s) < VOLLEY_S
        )
        if found or is_judged or heard["claimed"][first] or heard["kind"][first] != GUNSHOT_KIND:
            return found
        return _shot_in_noise(heard, first, places_m, since_s, self._background) or self._shot_beside_saw(
            heard, first, places_m, since_s, now_s
        )

    def _shot_beside_saw(
        self, heard: Table, first: int, places_m: Floats, since_s: float, now_s: float
    ) -> Burst | None:
        """Look again without what comes from a saw. That goes whatever its label, so the rest are fair."""
        if len(rows := np.flatnonzero(count_saws(heard) < SAW_REPORTS)) == len(heard) or first not in rows:
            return None
        rest = heard[rows]
        found = self._lone_burst(rest, int(rows.searchsorted(first)), places_m, since_s, now_s)
        if found and found.kind != GUNSHOT_KIND:
            return None
        heard[rows] = rest
        return found._replace(has_strays=True) if found else None

    def _lone_burst(
        self, heard: Table, first: int, places_m: Floats, since_s: float, now_s: float
    ) -> Burst | None:
        if heard["claimed"][first] or heard["dismissed"][first] or now_s <= heard["waits_until_s"][first]:
            return None
        made_s = float(heard["made_s"][first])
        after_s, neighbours = heard["made_s"] - made_s, are_near(places_m, places_m[heard["array"][first]])
        near = neighbours[heard["array"]]
        free = near & ~heard["claimed"]
        so_far = _firsts(heard[following := free & ~heard["dismissed"] & (after_s >= 0)])
        if len(firsts := so_far[so_far["made_s"] <= made_s + WINDOW_S]) < LEAST_HEARERS:
            return None
        kind, flank = int(np.bincount(firsts["kind"]).argmax()), heard[near & (np.abs(after_s) > VOLLEY_S)]
        if kind == GUNSHOT_KIND and _has_aftermath(firsts, heard[following]):
            free &= (heard["kind"] == kind) | np.isin(heard["id"], firsts["id"]) | (after_s < 0)
            following &= free
        flank_s = max(made_s - VOLLEY_S - since_s, 0.0) + max(now_s - made_s - VOLLEY_S, 0.0)
        if self._chance_hz(firsts, kind, flank["array"], flank_s, neighbours) > _FALSE_BURSTS_HZ:
            return None
        is_late = so_far["made_s"] > firsts["made_s"][LEAST_HEARERS - 1] + _SPREADING_S
        if now_s <= made_s + LOOKS_S[1] and is_late.sum() >= LEAST_HEARERS:
            heard["waits_until_s"][following] = made_s + LOOKS_S[1]
            return None
        as_close, radius_m = _closeness(so_far["array"], places_m, neighbours)
        is_scattered = as_close > _SCATTERED_CHANCE and radius_m > _SCATTERED_M
        is_unknown = (heard["kind"][following] == kind).mean() < _KNOWN_SHARE
        is_calm = abs(made_s - self.aloft_s) > _STORM_S
        is_scattered &= not (is_calm and as_close < _ONE_SIDE_CHANCE and _is_low_shot(so_far))
        if (is_scattered and is_unknown) or _is_aloft(so_far, float(is_late.mean()), int(neighbours.sum())):
            self.aloft_s = made_s
        if abs(made_s - self.aloft_s) < VOLLEY_S or (firsts["kind"] == kind).mean() < _LEAST_ALIKE_SHARE:
            heard["dismissed"] |= following
            return None
        around = heard[free & (np.abs(after_s) <= VOLLEY_S)]
        as_alike = _chance_as_alike(heard["kind"][following] == kind, self._background.share_of(kind))
        as_brief = _chance_as_brief(around["made_s"], firsts, min(now_s, made_s + VOLLEY_S))
        if _keep_directions(around):
            # A saw or a volley goes on too, but only at the arrays that it began with.
            later = heard["array"][following & (after_s > WINDOW_S)]
            num_loyal = np.isin(later, firsts["array"]).sum()
            as_loyal = bdtrc(num_loyal - 1, len(later), len(firsts) / neighbours.sum())
            as_brief *= as_loyal if math.isnan(as_close) else as_close
        next_look_s = next((made_s + each for each in LOOKS_S if now_s <= made_s + each), None)
        # A surge would have gone on, so silence bears out a shot that has too few labels to show it.
        is_over = len(so_far) == len(firsts) >= LEAST_ARRAYS and kind == GUNSHOT_KIND and not is_unknown
        is_plain = next_look_s is None and (as_alike < _PLAIN_LABELS_CHANCE or is_over)
        if as_alike * as_brief > _ONSET_CHANCES[next_look_s is None] and not is_plain:
            heard["waits_until_s"][following] = next_look_s or made_s
            return None
        return _claim(heard, firsts, following, near, kind)

    def _chance_hz(self, firsts: Table, kind: int, flank: Ints, flank_s: float, near: Mask) -> float:
        """Return how often strays would give as many neighbours at once, with as many of one kind."""
        flank_s, present_hz = max(flank_s, LEAST_FLANK_S), self._background.present_hz[near]
        most_hz = (len(flank) + _EBB_SIGMAS * (math.sqrt(len(flank)) + 1)) / flank_s
        rates_hz = (
            self._background.usual_hz(len(flank))[near],
            np.sort(present_hz)[:-_CHANCE_STRAYS] * most_hz / max(present_hz.sum(), most_hz),
            np.bincount(flank[_CHANCE_STRAYS:], minlength=len(near))[near] / flank_s,
        )
        # An array counts once in a window, however often it reports.
        expected = max(float(-np.expm1(-each * WINDOW_S).sum()) for each in rates_hz)
        as_many, num_alike = pdtrc(len(firsts) - 2, expected), np.count_nonzero(firsts["kind"] == kind)
        as_alike = bdtrc(num_alike - 1, len(firsts), self._background.share_of(kind))
        return float(expected / WINDOW_S * len(near) / near.sum() * as_many * as_alike)


def _shot_in_noise(
    heard: Table, first: int, places_m: Floats, since_s: float, background: Background
) -> Burst | None:
    """Return a burst of shots that stands out by its labels from a noise which was already going on.

    Shots must have grown both in number and as a share of the noise. A gust brings more of every label.
    """
    made_s, neighbours = heard["made_s"][first], are_near(places_m, places_m[heard["array"][first]])
    after_s, near, is_shot = (
        heard["made_s"] - made_s,
        neighbours[heard["array"]],
        heard["kind"] == GUNSHOT_KIND,
    )
    following = near & is_shot & ~heard["claimed"] & (after_s >= 0)
    so_far = _firsts(heard[following])
    if len(firsts := so_far[so_far["made_s"] <= made_s + WINDOW_S]) < LEAST_HEARERS:
        return None
    before, during = near & (after_s < 0), near & (after_s >= 0) & (heard["made_s"] <= firsts["made_s"][-1])
    count, num_shots = len(firsts), len(firsts) + np.count_nonzero(before & is_shot)
    span_s = max(firsts["made_s"][-1] - made_s, _LEAST_SPAN_S)
    if (num_others := np.count_nonzero(before & ~is_shot)) < LEAST_NOISE:
        return None
    past_s = max(made_s - since_s, _LEAST_SPAN_S)
    old_shots, old_s = background.shots_among(neighbours, num_others / past_s)
    as_many = betainc(count, num_shots - count + old_shots + 1, span_s / (span_s + past_s + old_s))
    if as_many > _IN_NOISE_CHANCE:
        return None
    # Where arrays have no places, only the number of its hearers gives thunder away.
    as_close = _closeness(firsts["array"], places_m, neighbours)[0]
    is_other = ~is_shot & (count_saws(heard) < SAW_REPORTS)
    more_others = (during & is_other).sum() - (before & is_other).sum() * span_s / past_s
    late_share = float((so_far["made_s"] > firsts["made_s"][LEAST_HEARERS - 1] + _SPREADING_S).mean())
    if (
        count < _KNOWN_SHARE * (count + more_others)
        or (2 * count > neighbours.sum() if math.isnan(as_close) else as_close > _SCATTERED_CHANCE)
        or _is_aloft(so_far, late_share, int(neighbours.sum()))
    ):
        return None
    return _claim(heard, firsts, following, near & is_shot, GUNSHOT_KIND)


def count_saws(heard: Table) -> Ints:
    """Return how many others each detection's array has called a saw, from what may be the same direction."""
    is_saw = heard["kind"] == CHAINSAW_KIND
    saws = heard.compress(is_saw)
    rows, others = pairs_by_array(heard["array"], saws["array"])
    ways = heard["doa"][rows]
    is_alike = (np.vecdot(ways, saws["doa"][others]) > SAME_WAY) | ~ways.any(axis=1)
    return np.asarray(np.bincount(rows[is_alike], minlength=len(heard)) - is_saw)


def are_rumbles(heard: Table, made_s: Floats) -> Mask:
    """Return which `DETECTION` or `REPORT` rows are only the rumble of a bang among them."""
    lasting, found = np.flatnonzero(may_be_rumble(heard)), np.zeros(len(heard), np.bool_)
    # Rows are paired by their array and by a cell of time, which keeps a long backlog's pairs few.
    cells = heard["array"].astype(np.int64) << 34 | (made_s // RUMBLE_S).astype(np.int64)
    if len(lasting):
        near = np.flatnonzero(np.isin(heard["array"], heard["array"][lasting]))
        rows, others = pairs_by_array((cells[lasting, None] + (-1, 0, 1)).ravel(), cells[near])
        rows, others = lasting[rows // 3], near[others]
        is_timely = np.abs(made_s[rows] - made_s[others]) < RUMBLE_S
        found[rows[is_timely & is_rumble_of(heard.take(rows), heard.take(others))]] = True
    return found


def _claim(heard: Table, firsts: Table, following: Mask, near: Mask, kind: int) -> Burst | None:
    """Make a burst of the `following` detections of its moment, unless few of them bear its label."""
    # The first may be a stray, which leaves part of the sound outside the window.
    heard_s = float(np.median(firsts["made_s"]))
    timely = (heard["made_s"] > firsts["made_s"][0] - 2 * WINDOW_S) & (heard["made_s"] <= heard_s + WINDOW_S)
    members, earlier = following & timely, near & heard["claimed"] & timely
    if (heard["kind"][members] == kind).mean() < _LEAST_ALIKE_SHARE:
        return None
    if kind == CHAINSAW_KIND:
        members &= (heard["kind"] != GUNSHOT_KIND) | (count_saws(heard) > 0)
    heard["claimed"] |= members
    report_ids, earlier_ids = sorted(heard["id"][members].tolist()), heard["id"][earlier].tolist()
    return Burst(report_ids, earlier_ids, firsts["array"], kind, heard_s)


def begin_crowds(times_s: Floats) -> Mask:
    """Return which of some rising times are followed closely by enough others for a burst."""
    return np.asarray(times_s.searchsorted(times_s + WINDOW_S) - np.arange(len(times_s)) >= LEAST_HEARERS)


def pairs_by_array(arrays: Ints, others: Ints) -> tuple[Ints, Ints]:
    """Return the places, in the one list and in the other, of every pair that names the same array."""
    order = np.argsort(others, kind="stable")
    starts, stops = (others[order].searchsorted(arrays, side) for side in ("left", "right"))
    rows = np.repeat(np.arange(len(arrays)), stops - starts)
    return rows, order[np.arange(len(rows)) + (stops - np.cumsum(stops - starts))[rows]]


def begin_runs(heard: Table) -> Mask:
    """Return the `DETECTION` rows that do not come hard on another of their array's, as a volley's do."""
    order = np.argsort(heard["array"], kind="stable")
    follows = (np.diff(heard["array"][order]) == 0) & (np.diff(heard["made_s"][order]) < _RUN_GAP_S)
    found = np.ones(len(heard), np.bool_)
    found[order[1:][follows & (heard["kind"][order[1:]] == GUNSHOT_KIND)]] = False
    return found


def are_near(places_m: Floats, place_m: Floats) -> Mask:
    """Return which arrays could hear a sound with one at a place. One with no place may be near any other."""
    x_m, y_m, z_m = (places_m - place_m).T
    return np.asarray(~(x_m * x_m + y_m * y_m + z_m * z_m > _REACH_M**2))


def _firsts(heard: Table) -> Table:
    """Return each array's first detection, in order."""
    return heard.take(np.sort(np.unique(heard["array"], return_index=True)[1]))


def _has_aftermath(firsts: Table, following: Table) -> bool:
    """Return whether arrays began with a shot and went on with something else, such as startled birds."""
    num_first, num_shots = (np.count_nonzero(each["kind"] == GUNSHOT_KIND) for each in (firsts, following))
    return bool(bdtrc(num_first - 1, len(firsts), num_shots / len(following)) < _AFTERMATH_CHANCE)


def _chance_as_brief(times_s: Floats, firsts: Table, until_s: float) -> float:
    """Return the chance that a steady stream, from the first of some times on, has so many in a burst."""
    from_s = float(firsts["made_s"][0])
    span_s = max(float(firsts["made_s"][-1]) - from_s, _LEAST_SPAN_S)
    count = np.count_nonzero((times_s >= from_s) & (times_s <= from_s + span_s))
    return float(bdtrc(count - 2, len(times_s) - 1, span_s / (until_s - times_s[0])))


def _chance_as_alike(are_alike: Mask, usual_share: float) -> float:
    """Return the chance that a new surge gives one label so often. It is the tail of a beta-binomial law."""
    total, alike, unlike = len(are_alike), _LABELS_WEIGHT * usual_share, _LABELS_WEIGHT * (1 - usual_share)
    counts = np.arange(np.count_nonzero(are_alike), total + 1)
    logs = betaln(counts + alike, total - counts + unlike) - betaln(counts + 1, total - counts + 1)
    return float(np.exp(logs - betaln(alike, unlike)).sum() / (total + 1))


def _closeness(hearers: Ints, places_m: Floats, neighbours: Mask) -> tuple[float, float]:
    """Return the chance that as many random neighbours stand as close, and the radius that holds half.

    Both are NaN if most of the hearers have no place.
    """
    is_placed = ~np.isnan(places_m[:, 0])
    if 2 * len(own_m := places_m[hearers[is_placed[hearers]]]) <= len(hearers):
        return math.nan, math.nan
    middle_m = np.median(own_m, axis=0)
    radii_m, all_m = (
        np.sort(np.linalg.norm(each - middle_m, axis=1)) for each in (own_m, places_m[is_placed & neighbours])
    )
    shares = all_m.searchsorted(radii_m, "right") / len(all_m)
    chance = _CIRCLES * float(bdtrc(np.arange(len(own_m)) - 1, len(own_m) - 1, shares).min())
    return min(chance, 1.0), float(np.median(radii_m))


def _keep_directions(heard: Table) -> bool:
    """Return whether the arrays that report more than once may be hearing one source each time."""
    heard = heard[heard["doa"].any(axis=1)]
    _, first, own = np.unique(heard["array"], return_index=True, return_inverse=True)
    num_further = len(heard) - len(first)
    num_steady = np.count_nonzero(np.vecdot(heard["doa"], heard["doa"][first[own]]) > SAME_WAY) - len(first)
    return bool(num_further < _FEWEST_FURTHER or num_steady >= _LEAST_STEADY_SHARE * num_further)


def _is_aloft(hearers: Table, late_share: float, num_neighbours: int) -> bool:
    """Return whether a sound came from above, or went on further than a shot does. Each array has one row."""
    is_wide = len(hearers) > _MOST_HEARERS and late_share > _VOLLEY_LATE_SHARE
    most = max(_MOST_HEARING_SHARE * num_neighbours, _FEW_NEIGHBOURS)
    fills_site = len(hearers) > most and late_share > _MOST_LATE_SHARE
    return bool(is_wide or fills_site or is_steep(hearers))


def _is_low_shot(hearers: Table) -> bool:
    """Return whether most of some `DETECTION` rows are called shots, and were measured at the horizon."""
    rises = hearers["doa"][:, 2]
    is_low = (rises != 0) & (rises < _LOW_SINE)
    return bool(min(is_low.mean(), (hearers["kind"] == GUNSHOT_KIND).mean()) >= _LOW_SHOT_SHARE)


def is_steep(hearers: Table) -> bool:
    """Return whether most of some `DETECTION` rows came from above."""
    return bool((hearers["doa"][:, 2] > _STEEP_SINE).mean() > _MOST_STEEP_SHARE)
