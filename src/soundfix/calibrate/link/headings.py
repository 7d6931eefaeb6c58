"""A rough map of arrays whose places are known. Receipts give their clocks, so only headings are sought.

A report says when a sound passed one array. For each spot round that array, the places say when a sound from
there must have passed the neighbours. Where they did report then, the report's own bearing votes for a
heading. No neighbour's heading is needed, so the work is linear in the arrays, and none waits for another.
Where reports come so fast that times alone often agree by chance, the undecided vote again, and the bearings
of neighbours that have headings must then agree too. Places that are wrong give no heading a lead, and their
arrays are left out.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np
from scipy import fft
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.link.first_clocks import guess_clocks
from soundfix.calibrate.link.frame import LINKED
from soundfix.calibrate.link.streams import Picks, make_streams
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, are_mirrored, has_heading
from soundfix.model.jit import compiled_unchecked
from soundfix.model.tables import find_rows, recast

NEIGHBOURS = 12
"""An array's reports are compared with those of so many."""
MOST_PICKS = 40
"""Only an array's newest so many reports vote."""

_NUM_BEARINGS = 72
_STEPS_RAD = np.arange(_NUM_BEARINGS) * math.tau / _NUM_BEARINGS
_WAYS = np.exp(1j * _STEPS_RAD)
# The spots' ranges, and the range within which arrays hear a sound, as shares of the farthest neighbour's.
_RANGES = np.array([0.15, 0.3, 0.48, 0.7, 1.0, 1.6])
_EARSHOT = 1.2
_HEARD_SHARE = 0.6  # of the arrays in earshot
# A neighbour's time misses its prediction by the errors of two fixes and of the spots' grid, and by those of
# two clocks. Receipts cannot show whether the radios' steady lags differ too, so the vote is tried both ways.
_LEAST_BLUR_S = 0.05
_LAGS_S = (0.0, 0.14)
_TEMPER = 0.7  # All of a spot's predictions share the array's own errors, so they count for this much.
_STRAY_ODDS = 2.0  # A report is taken for a stray unless some bearing's odds are well above these.
_STRAY_SHARE = 0.15  # of the mean odds, for a report whose bearing is wrong
_BEARING_SIGMA_RAD = math.radians(5.0)
_HARMONICS = np.arange(_NUM_BEARINGS // 2 + 1, dtype=np.float32)
_SPREAD = np.exp(-((_HARMONICS * _BEARING_SIGMA_RAD) ** 2) / 2)
_KNOWN_ODDS = 20.0  # on a heading that a compass or an earlier map has given
_RIVAL_RAD = math.radians(30.0)
_LEAST_LEAD_NATS = 1.5  # One heading in a hundred is then wrong, and the map's first pass drops those.
# If under the first share of the arrays get a heading, the next guess is tried too. Under the second, the
# places are wrong or the reports are strays, and the headings that did win owe it to chance.
_FRUITFUL_SHARE, _LEAST_SHARE = 0.7, 0.4
_HEADING_SIGMAS_RAD = math.radians(3.0), math.radians(12.0)  # at a great lead, and in addition at none
_TILT_SIGMA_RAD = math.radians(4.0)
_OFFSET_BLURS = 0.45  # A clock's share of the blur.
PLACES_OFFSET_S = _OFFSET_BLURS * _LEAST_BLUR_S
"""The part of a voted clock's sigma that stands for the errors of the places."""
_DRIFT_SIGMA = 2e-5
_SURE_NATS = 8.0
# Arrays with this lead guide the others. They vote again up to so often, with so many new guides each.
_GUIDING_NATS, _GUIDED_VOTES, _FRESH_GUIDES = 3.0, 3, 0.15
# A guide's bearing meets a spot's with this concentration, which allows for the few ranges of the spots.
_AIM = math.radians(15.0) ** -2
_AIMED_NATS = math.log(math.tau * _AIM) / 2
_LEAST_WAY_S = 1e-6
_USEFUL_SHARE = 0.6  # of a stream's lone reports, as a first pass finds on most ground
_NONE = np.zeros(0, LINKED)


class _Vote(NamedTuple):
    """The votes under one guess at the clocks."""

    num_decided: int
    plain: Floats
    mirrored: Floats
    origins_s: Floats
    picks: Picks
    """Their times are from those origins."""
    blur_s: float


def orient_arrays(
    reports: Table,
    places: Table,
    clocks: Table,
    speed_mps: float,
    leads_s: Floats | None = None,
    sure: Table = _NONE,
) -> Table:
    """Return a `LINKED` row for each array that gets a heading, or none if the sounds refute the places.

    `places` has `PLACEMENT` rows, whose headings are priors. `clocks` has any `CLOCK` rows that are known.
    `sure` has `LINKED` rows of an earlier vote, whose arrays keep their headings unless they have rebooted.
    All three are by rising `array`. The other arguments are as for `link_arrays`.
    """
    streams, picks = make_streams(reports.compress(np.isin(reports["array"], places["array"])), map, leads_s)
    if len(streams) <= NEIGHBOURS:
        return np.zeros(0, LINKED)
    places = places[find_rows(places["array"], streams["array"])]
    earlier = find_rows(sure["array"], streams["array"])
    is_kept = (earlier != NO_ROW) & (np.append(sure["boot"], NO_ROW)[earlier] == streams["boot"])
    known_rad = np.full(len(streams), np.nan)
    known_rad[is_kept] = _headings_rad(sure[earlier[is_kept]], streams[is_kept])
    places_s, guesses = places["position_m"] / speed_mps, guess_clocks(streams, reports, clocks)
    best = _best_vote(streams, picks, known_rad, places_s, *guesses)
    if best.num_decided < _LEAST_SHARE * len(streams):
        return np.zeros(0, LINKED)
    headings_rad, leads = _peaks(best.plain + (priors := _priors(places, streams)), best.mirrored)
    headings_rad[is_kept], leads[is_kept] = known_rad[is_kept], _SURE_NATS
    has_guided = is_kept
    for _ in range(_GUIDED_VOTES):
        guides, voters = leads > _GUIDING_NATS, leads < _GUIDING_NATS
        if np.sum(guides & ~has_guided) <= _FRESH_GUIDES * voters.sum():
            break
        votes = _votes(best.picks, voters, np.where(guides, headings_rad, np.nan), places_s, best.blur_s)
        has_guided, (headings_rad[voters], leads[voters]) = (
            guides,
            _peaks((votes[0] + priors)[voters], votes[1][voters]),
        )
    rows, turns = recast(places, LINKED), Rotation.from_rotvec(np.outer(headings_rad, [0, 0, 1]))
    rows["frame_from_array"], rows["boot"] = turns.as_matrix() @ streams["level_from_array"], streams["boot"]
    rows["reference_array_time_s"], rows["offset_s"] = (
        best.origins_s,
        best.origins_s - np.median(best.origins_s),
    )
    rows["heading_sigma_rad"] = _heading_sigmas_rad(leads)
    rows["tilt_sigma_rad"], rows["links"] = _TILT_SIGMA_RAD, NEIGHBOURS
    rows["offset_sigma_s"], rows["drift_sigma"] = _OFFSET_BLURS * best.blur_s, _DRIFT_SIGMA
    lone = np.bincount(picks.run, picks.rows["weight"] * picks.rows["lone"])
    rows["useful_share"] = _USEFUL_SHARE * lone / streams["num_reports"]
    return rows.compress(leads > _LEAST_LEAD_NATS)


def are_sure(voted: Table) -> Mask:
    """Return the `LINKED` rows of a vote whose headings need no other."""
    return np.asarray(voted["heading_sigma_rad"] <= _heading_sigmas_rad(np.array(_SURE_NATS)))


def _heading_sigmas_rad(leads: Floats) -> Floats:
    return np.asarray(_HEADING_SIGMAS_RAD[0] + _HEADING_SIGMAS_RAD[1] / np.sqrt(1 + leads))


def _best_vote(
    streams: Table, picks: Picks, known_rad: Floats, places_s: Floats, guesses: list[Floats], sigma_s: float
) -> _Vote:
    """Try guesses at the streams' origins, which receipts give with this error, until one is fruitful."""
    tried = []
    for lags_s, origins_s in itertools.product(_LAGS_S, guesses):
        timed = Picks(picks.rows.copy(), picks.starts)
        timed.rows["time_s"] += (streams["origin_array_time_s"] - origins_s)[picks.run]
        blur_s = math.hypot(_LEAST_BLUR_S, sigma_s, sigma_s, lags_s)
        votes = _votes(timed, voters := np.isnan(known_rad), known_rad, places_s, blur_s)
        num_decided = int(np.sum(~voters | (_peaks(*votes)[1] > _LEAST_LEAD_NATS)))
        tried.append(_Vote(num_decided, *votes, origins_s, timed, blur_s))
        if tried[-1].num_decided >= _FRUITFUL_SHARE * len(streams):
            break
    return max(tried, key=lambda vote: vote.num_decided)


def _headings_rad(placed: Table, streams: Table) -> Floats:
    """Return how far some arrays' `frame_from_array` turns their streams' bearings."""
    turns = placed["frame_from_array"] @ streams["level_from_array"].mT
    return np.asarray(np.arctan2(turns[:, 1, 0], turns[:, 0, 0]))


def _priors(places: Table, streams: Table) -> Floats:
    """Return the log odds of each heading by what is known already, which may be out of date."""
    apart_rad = _STEPS_RAD - _headings_rad(places, streams)[:, None]
    sigmas_rad = np.hypot(places["heading_sigma_rad"], _BEARING_SIGMA_RAD)[:, None]
    odds = _KNOWN_ODDS * (has_heading(places) & ~are_mirrored(places))[:, None]
    return np.asarray(np.log1p(odds * np.exp((np.cos(apart_rad) - 1) / sigmas_rad**2)))


def _votes(
    picks: Picks, voters: Mask, known_rad: Floats, places_s: Floats, blur_s: float
) -> tuple[Floats, Floats]:
    """Return (streams, `_NUM_BEARINGS`) log odds of each heading, and the same with the bearings mirrored.

    `known_rad` has each stream's heading, or NaN. Places are in seconds of sound.
    """
    places_s, rows, starts = np.ascontiguousarray(places_s[:, :2]), picks.rows, picks.starts
    apart_s, neighbours = KDTree(places_s).query(places_s, range(2, NEIGHBOURS + 2))
    time_s, kind = rows["time_s"].copy(), rows["kind"].astype(np.int64)
    voting = np.flatnonzero(voters[picks.run] & (np.arange(len(rows)) >= starts[picks.run + 1] - MOST_PICKS))
    rates_hz = np.diff(starts) / (time_s[starts[1:] - 1] - time_s[starts[:-1]] + 1.0)
    peaks = np.log(_HEARD_SHARE / (math.sqrt(math.tau) * blur_s * rates_hz) + 1 - _HEARD_SHARE)
    run, reach_s = picks.run[voting], apart_s[:, -1].copy()
    pointing = np.nan_to_num(np.exp(1j * (rows["bearing_rad"] + known_rad[picks.run])))
    odds = _bearing_odds(
        time_s, kind, pointing, starts, voting, run, places_s, neighbours, reach_s, peaks, blur_s
    )
    # A report's own bearing has an error, so each heading takes the odds of the bearings round its own.
    # That is a product in the spectrum, where a turn is a change of phase. Single precision is far quicker.
    odds = (odds / (_STRAY_ODDS + _STRAY_SHARE * odds.mean(axis=1, keepdims=True))).astype(np.float32)
    spectra, phases_rad = fft.rfft(odds) * _SPREAD, rows["bearing_rad"][voting, None] * _HARMONICS
    turns = np.cos(phases_rad) + 1j * np.sin(phases_rad)
    gains = np.log1p(fft.irfft(spectra * np.stack([turns, turns.conj()])).clip(0))
    gains *= (rows["weight"] * rows["lone"])[voting, None]
    votes = np.zeros((2, len(picks), _NUM_BEARINGS))
    if voters.any():
        votes[:, voters] = np.add.reduceat(gains, np.searchsorted(run, np.flatnonzero(voters)), axis=1)
    return votes[0], votes[1]


@compiled_unchecked
def _bearing_odds(
    time_s: Floats,
    kind: Ints,
    pointing: Table,
    starts: Ints,
    voting: Ints,
    run: Ints,
    places_s: Floats,
    neighbours: Ints,
    reach_s: Floats,
    peaks: Floats,
    blur_s: float,
) -> Floats:
    """Return, for each voting pick and each bearing on the map, the odds that it came from there.

    `peaks` is by stream: the log odds of a pick at just the predicted time, against one by chance.
    `pointing` is by pick: its bearing on the map as a unit complex number, or zero.
    Its loops over the spots vectorise only without checks. `_votes` makes every index itself.
    """
    num_spots, missed, single = len(_RANGES) * _NUM_BEARINGS, math.log(1 - _HEARD_SHARE), np.float32
    per_s2, shape = single(1 / (2 * blur_s**2)), (NEIGHBOURS, num_spots)
    odds = np.zeros((len(voting), _NUM_BEARINGS))
    later_s, floors = np.empty(shape, single), np.empty(shape, single)
    east, north = np.empty(shape, single), np.empty(shape, single)
    total, best = np.empty(num_spots, single), np.empty(num_spots, single)
    for row in range(len(voting)):
        pick, own = voting[row], run[row]
        if row == 0 or own != run[row - 1]:
            for spot in range(num_spots):
                share, way = _RANGES[spot // _NUM_BEARINGS], _WAYS[spot % _NUM_BEARINGS]
                range_s, earshot_s = share * reach_s[own], _EARSHOT * max(share, 1.0) * reach_s[own]
                x_s, y_s = places_s[own, 0] + range_s * way.real, places_s[own, 1] + range_s * way.imag
                for k in range(NEIGHBOURS):
                    other = neighbours[own, k]
                    east_s, north_s = x_s - places_s[other, 0], y_s - places_s[other, 1]
                    way_s = math.sqrt(east_s**2 + north_s**2) + _LEAST_WAY_S
                    east[k, spot], north[k, spot] = east_s / way_s, north_s / way_s
                    later_s[k, spot] = way_s - range_s if way_s < earshot_s else np.inf
                    floors[k, spot] = missed if way_s < earshot_s else 0.0
        total[:] = 0.0
        for k in range(NEIGHBOURS):
            other, within_s = neighbours[own, k], reach_s[own] + 3 * blur_s
            first, stop = starts[other], starts[other + 1]
            for spot in range(num_spots):
                best[spot] = floors[k, spot]
            for each in range(first + np.searchsorted(time_s[first:stop], time_s[pick] - within_s), stop):
                gap_s = single(time_s[each] - time_s[pick])
                if gap_s > within_s:
                    break
                if kind[each] == kind[pick]:
                    x, y = single(pointing[each].real * _AIM), single(pointing[each].imag * _AIM)
                    peak = single(peaks[other] + (_AIMED_NATS - _AIM if x or y else 0.0))
                    for spot in range(num_spots):
                        late_s = gap_s - later_s[k, spot]
                        fit = peak + x * east[k, spot] + y * north[k, spot] - late_s * late_s * per_s2
                        best[spot] = fit if fit > best[spot] else best[spot]
            for spot in range(num_spots):
                total[spot] += best[spot]
        for spot in range(num_spots):
            if total[spot] > 0:
                odds[row, spot % _NUM_BEARINGS] += math.exp(_TEMPER * total[spot])
    return odds


def _peaks(votes: Floats, mirrored: Floats) -> tuple[Floats, Floats]:
    """Return each row's best heading, and its lead in nats over the best that is far from it.

    The lead is 0 if the mirror image fits better, as for an array that hangs upside down.
    """
    is_upright = votes.max(axis=1) > mirrored.max(axis=1)
    best_rad = _STEPS_RAD[votes.argmax(axis=1)]
    apart_rad = (_STEPS_RAD - best_rad[:, None] + math.pi) % math.tau - math.pi
    votes, near = votes - votes.max(axis=1, keepdims=True), np.abs(apart_rad) <= _RIVAL_RAD
    odds = np.exp(votes) * near
    leads = -np.where(near, -np.inf, votes).max(axis=1) * is_upright
    return best_rad + np.vecdot(odds, apart_rad) / odds.sum(axis=1), leads
