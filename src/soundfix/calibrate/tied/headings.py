"""Decides roughly which way each station faces, by a vote of its sightings and its tie's compass.

One sound gives a heading, but it may have come by an echo. A fit cannot turn a station half round, so the
vote is taken again whenever there are new sightings. One person with one compass makes the same mistake at
every array, such as reading the wrong axis, so the compasses are first judged together.
"""

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.tied.evidence import TIME, Evidence
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, has_heading

COMPASS_SIGMA_RAD = 0.12
"""The error of a compass among trees."""
HANGING_SIGMA_RAD = 0.25
"""An array hangs up to 30° askew."""

_AGREES_RAD = 0.35  # Two votes for one heading are nearly always within this, whatever the array's tilt.
_TIMELY_SIGMAS = 3.0  # A sighting whose time is this far out has half a vote, and farther out soon none.
_LEAST_VOTES = 0.6
_LEAST_MAJORITY = 0.6  # With a smaller share of the votes, a heading stays unknown.
_COMPASS_VOTES = 1.6  # A compass outvotes one sighting, and yields to three that agree.
_NEAREST_SIGMAS = 4.0  # A sound that is nearer than this many sigmas of the two places has no bearing.
_FEWEST_COMPASSES = 5  # Fewer say nothing of the survey as a whole.
_SLIGHT_RAD = 0.08  # A shared error is taken out if it passes this plus what chance would give,
_CHANCE_RAD = 0.4  # which is this over the root of the number of compasses.
_WORST_SURVEY_RAD = 0.3  # A compass and a sighting differ by a median of about 0.11, and by chance by 1.6.
_MOST_TURNED_SHARE = 0.2  # of the headings in use, those that may be expected to be wrong
_CHECKS_LAST_S = 3 * 86_400.0  # What reboots did before this says little of what the newest have done.


def wrapped(angles_rad: Floats) -> Floats:
    """Return the same angles between -π and π."""
    return (angles_rad + np.pi) % (2 * np.pi) - np.pi


def heading_rad(placements: Table) -> Floats:
    """Return how far each is turned about the vertical, anticlockwise."""
    turn = placements["frame_from_array"]
    return np.asarray(np.arctan2(turn[:, 1, 0] - turn[:, 0, 1], turn[:, 0, 0] + turn[:, 1, 1]))


def choose_headings(evidence: Evidence, stations: Ints, compasses_rad: Floats) -> None:
    """Turn some stations to the headings that most of their votes give, or make those unknown.

    `compasses_rad` has every station's heading by its tie, or NaN.
    """
    if np.isnan(compasses_rad).all():
        evidence.stations["compass_rad"] = np.nan
    else:
        stations = np.flatnonzero(evidence.stations["placed"])
    headings_rad, votes = _ballots(evidence, grid := evidence.grid(stations))
    votes /= evidence.repeat_factors(grid)
    compass_rad = judge_compasses(compasses_rad[stations], *_winners(headings_rad, votes)[:2])
    headings_rad = np.column_stack([np.nan_to_num(compass_rad), headings_rad])
    votes = np.column_stack([_COMPASS_VOTES * ~np.isnan(compass_rad), votes])
    chosen_rad, won, share = _winners(headings_rad, votes)
    table, known = evidence.stations[stations], (won >= _LEAST_VOTES) & (share >= _LEAST_MAJORITY)
    turned = known & (~has_heading(table) | (np.abs(wrapped(chosen_rad - heading_rad(table))) > _AGREES_RAD))
    table["frame_from_array"][turned] = Rotation.from_euler("z", chosen_rad[turned, None]).as_matrix()
    table["heading_sigma_rad"][turned], table["tilt_sigma_rad"][turned] = COMPASS_SIGMA_RAD, HANGING_SIGMA_RAD
    table["heading_sigma_rad"][~known] = UNKNOWN_HEADING_RAD
    table["compass_rad"] = np.where(
        np.abs(wrapped(compass_rad - chosen_rad)) < _AGREES_RAD, compass_rad, np.nan
    )
    evidence.stations[stations] = table


def judge_compasses(compasses_rad: Floats, heard_rad: Floats, votes: Floats) -> Floats:
    """Return the compasses less the error that they share, or all NaN if they agree with sounds on nothing.

    `heard_rad` is each station's heading by its sightings, which has so many votes.
    """
    errors_rad = wrapped(heard_rad - compasses_rad)[(votes >= _LEAST_VOTES) & ~np.isnan(compasses_rad)]
    if len(errors_rad) < _FEWEST_COMPASSES:
        return compasses_rad
    mean_rad = float(np.angle(np.exp(1j * errors_rad).sum()))
    shared_rad = mean_rad + float(np.median(wrapped(errors_rad - mean_rad)))
    if np.median(np.abs(wrapped(errors_rad - shared_rad))) > _WORST_SURVEY_RAD:
        return np.full(len(compasses_rad), np.nan)
    is_real = abs(shared_rad) > _SLIGHT_RAD + _CHANCE_RAD / np.sqrt(len(errors_rad))
    return np.asarray(compasses_rad + is_real * shared_rad)


def first_turned(evidence: Evidence, grid: Ints) -> Ints:
    """Return, for each station that has faced another way since its last reboot, its first sighting since.

    That is a column of its row of `Evidence.grid`, and NO_ROW for the others.
    """
    headings_rad, votes = _ballots(evidence, grid)
    boots = np.append(evidence.seen["boot"], NO_ROW)[grid]
    since = boots == boots[np.arange(len(grid)), (grid != NO_ROW).sum(axis=1) - 1, None]
    (before_rad, before, sure), (_, after, _) = (
        _winners(headings_rad, votes * part) for part in (~since, since)
    )
    backing = (votes * since * (np.abs(wrapped(headings_rad - before_rad[:, None])) < 1.5 * _AGREES_RAD)).sum(
        axis=1
    )
    turned = (
        (np.minimum(before, after) >= _LEAST_VOTES) & (sure >= _LEAST_MAJORITY) & (backing < _LEAST_VOTES / 2)
    )
    return np.where(turned, since.argmax(axis=1), NO_ROW)


def _ballots(evidence: Evidence, grid: Ints) -> tuple[Floats, Floats]:
    """Return the heading that each sighting of an `Evidence.grid` gives, and its share of a vote."""
    filled, (headings_rad, votes) = grid != NO_ROW, np.zeros((2, *grid.shape))
    seen = evidence.seen[grid[filled]]
    table, sounds = evidence.stations[seen["station"]], evidence.sounds[seen["sound"]]
    toward = (sounds["position_m"] - table["position_m"])[:, :2] @ [1, 1j]
    reported = np.matvec(table["frame_from_array"], seen["doa"])[:, :2] @ [1, 1j]
    headings_rad[filled] = heading_rad(table) + np.angle(toward) - np.angle(reported)
    variances_s2 = (seen["noise"] + seen["station_variance"] + seen["sound_variance"])[:, TIME]
    timely = 1 / (1 + (seen["surprise"][:, TIME] ** 2 / variances_s2 / _TIMELY_SIGMAS**2) ** 2)
    clear = np.abs(toward) > _NEAREST_SIGMAS * np.hypot(sounds["sigma_m"], table["position_sigma_m"])
    votes[filled] = timely * clear * (seen["reliability"] > 0)
    return headings_rad, votes


def _winners(headings_rad: Floats, votes: Floats) -> tuple[Floats, Floats, Floats]:
    """Return each row's winning heading, its votes, and their share of all."""
    backing = (np.abs(wrapped(headings_rad[:, :, None] - headings_rad[:, None])) < _AGREES_RAD) * votes[
        :, None
    ]
    backing = backing[np.arange(len(votes)), (backing.sum(axis=2) + votes / 2).argmax(axis=1)]
    won = backing.sum(axis=1)
    return np.angle((backing * np.exp(1j * headings_rad)).sum(axis=1)), won, won / (votes.sum(axis=1) + 1e-9)


def contradicted_headings(evidence: Evidence) -> Mask:
    """Return the stations whose headings have kept a sound from being located, and fitted none since."""
    seen, borne_out_s = evidence.seen, np.zeros(len(evidence.stations))
    seen = seen[(seen["aimed"] > 0.5) & (seen["reliability"] > 0)]
    np.maximum.at(borne_out_s, seen["station"], evidence.sounds["time_s"][seen["sound"]])
    return np.asarray(borne_out_s < evidence.stations["doubted_s"])


def doubted_headings(stations: Table, chances: Floats) -> Mask:
    """Return the stations whose headings should not be used until a sound has borne them out.

    They have these `turn_chances`. A fit outvotes a few that have turned, but not a whole round of batteries.
    """
    num_aimed = (has_heading(stations) & (stations["until_s"] == np.inf)).sum()
    return np.asarray((chances > 0) & (chances.sum() > _MOST_TURNED_SHARE * num_aimed))


def turn_chances(evidence: Evidence, boots: Ints, now_s: float) -> Floats:
    """Return the chance that each station was rehung at a reboot since its last sound.

    `boots` has each array's present one. The chance is the share of the checked reboots that were such.
    """
    stations, seen = evidence.stations, evidence.seen[evidence.seen["reliability"] > 0]
    times_s = evidence.sounds["time_s"][seen["sound"]]
    order = np.lexsort((times_s, seen["array"]))
    seen, times_s, last_boots = seen[order], times_s[order], boots[stations["array"]]
    last_boots[seen["station"]] = seen["boot"]
    aimed = has_heading(stations) & (stations["until_s"] == np.inf)
    rebooted = aimed & (last_boots != boots[stations["array"]])
    checked = (
        (np.diff(seen["array"]) == 0) & (np.diff(seen["boot"]) != 0) & (times_s[1:] > now_s - _CHECKS_LAST_S)
    )
    turned_share = ((checked & (np.diff(seen["station"]) != 0)).sum() + 1) / (checked.sum() + 2)
    return np.asarray(rebooted * turned_share)
