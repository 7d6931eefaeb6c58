"""Starts the two steps from the estimator's result, and the reverse, by way of calibrations.

A pose that is handed over is only a start. The evidence behind it, which is the ties and the sightings, goes
into each fit once.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy import ndimage

from soundfix.calibrate.georeference.georeference import sigmas_m
from soundfix.calibrate.mapping.tied_start import Known
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import PLACED
from soundfix.calibrate.tied.layout import Stay, lay_out, origin_of
from soundfix.calibrate.tied.legacy import frames_of, main_frame
from soundfix.calibrate.tied.plan import is_from_ties, survey_frame
from soundfix.locate.batch import associate
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import MIRROR, NO_ROW, Calibration, last_numbers
from soundfix.model.report import Roster
from soundfix.model.sightings import KEPT_SOUND, SIGHTING
from soundfix.model.tables import find_rows, joined, ranks, recast, renumbering

_BEST_SOUNDS = 8  # An array keeps so many, and about as many again stay for its neighbours' sake.
_SPOT_M = 40.0  # Sounds within this distance of each other share their paths' errors.
_CROSSING_S = 5.0  # A sound has reached all its hearers within this time.
_LEAD_SIGMA_S = 0.1  # of a lead that rests on one spell's receipts, until the heartbeats have been fitted


class Places:
    """Where the map from sounds may look for each array first."""

    def __init__(self, stays: Sequence[Stay], roster: Roster) -> None:
        self._stays, self._roster = stays, roster
        self._tied = np.zeros(0, PLACED)
        self._arrays, self._num_named = np.zeros(0, np.int64), -1

    @property
    def arrays(self) -> Ints:
        """By stay: its array, or NO_ROW if the roster does not have that yet."""
        if len(index := self._roster.arrays.index) != self._num_named:
            self._arrays = np.array([index.get(stay.tie.array, NO_ROW) for stay in self._stays], np.int64)
            self._num_named = len(index)
        return self._arrays

    def at(self, now_s: float, published: Calibration) -> Known:
        """Return what a published map from ties knows, or else what the ties say."""
        tied = self._ties_at(now_s)
        if not is_from_ties(published) or published.frames[0].origin_lat_lon is None:
            return Known(tied)
        own = published.placements
        places = recast(own[(own["from_s"] <= now_s) & (now_s < own["until_s"])], PLACED)
        places = places[np.unique(places["array"], return_index=True)[1]]
        rejected = published.ties["array"][published.ties["rejection"] != NO_ROW]
        tied = tied[~np.isin(tied["array"], rejected)]
        rows = find_rows(tied["array"], places["array"])
        for name in ("tie_lat_lon", "tie_sigma_m"):
            places[name][rows != NO_ROW] = tied[name][rows[rows != NO_ROW]]
        clocks = published.arrays["clock"]
        return Known(places, published.clocks[clocks[clocks != NO_ROW]], published.frames[0].origin_lat_lon)

    def _ties_at(self, now_s: float) -> Table:
        if len(self._tied) < len(self._stays):
            ties = [stay.tie for stay in self._stays]
            self._tied = recast(lay_out(self._stays, origin_of(ties, None))[0], PLACED)
            self._tied["tie_lat_lon"] = [(tie.lat, tie.lon) for tie in ties]
            self._tied["tie_sigma_m"] = sigmas_m(ties)
        (tied := self._tied)["array"] = self.arrays
        rows = np.flatnonzero((self.arrays != NO_ROW) & (tied["from_s"] <= now_s) & (now_s < tied["until_s"]))
        return tied.take(rows[np.argsort(tied["array"][rows])])


def handed_back(
    found: Calibration, reports: Table, heard_s: Floats, options: CalibratorOptions
) -> Calibration:
    """Return a calibration of the two steps for the estimator to carry on from, if it is on the Earth.

    The `reports` give it more sightings. `heard_s` has, by array, when a sound last bore its placement out.
    """
    if not found.frames or (origin := (main := main_frame(found)[1]).origin_lat_lon) is None:
        return Calibration(last_numbers=last_numbers(found))
    found = _only(found, np.array([each.origin_lat_lon == origin for each in found.frames])[frames_of(found)])
    old_sounds, old_seen = found.kept_sounds, found.sightings
    sounds, seen = _sightings(found, reports)
    # The estimator may have sampled the same sounds, or the reports may reach back to those of its own.
    apart_s = np.abs(old_sounds["time_s"][:, None] - sounds["time_s"]).min(axis=1, initial=np.inf)
    old_seen = old_seen[apart_s[old_seen["sound"]] > _CROSSING_S]
    seen["sound"] += len(old_sounds)
    seen["doa"] *= MIRROR if main.mirrored else 1.0
    placements, regions, ties = found.placements.copy(), found.regions.copy(), found.ties
    placements["handling"] = placements["clutter_hz"] = regions["frame"] = 0
    regions["air_time_s"] = joined(old_sounds, sounds)["time_s"].max(initial=-np.inf)
    # A verdict on a tie says nothing if no sound has been heard since it was taken.
    is_untried = ties["time_s"] > np.append(heard_s, -np.inf).take(ties["array"], mode="clip")
    return replace(
        found,
        frames=(replace(survey_frame(0, origin, options).named(main.name), num_joins=main.num_joins),),
        regions=regions,
        placements=placements,
        ties=ties[~is_untried | (ties["rejection"] == NO_ROW)],
        kept_sounds=joined(old_sounds, sounds),
        sightings=joined(old_seen, seen),
    )


def _only(found: Calibration, kept: Mask) -> Calibration:
    """Return a calibration with only some of its placements."""
    is_timed, arrays = kept[found.clocks["placement"]], found.arrays.copy()
    clocks = found.clocks[is_timed]
    clocks["placement"] = renumbering(kept)[clocks["placement"]]
    arrays["placement"] = renumbering(kept)[arrays["placement"]]
    arrays["clock"] = renumbering(is_timed)[arrays["clock"]]
    ties = found.ties[np.isin(found.ties["array"], found.placements["array"][kept])]
    return replace(found, arrays=arrays, placements=found.placements[kept], clocks=clocks, ties=ties)


def _sightings(found: Calibration, reports: Table) -> tuple[Table, Table]:
    """Return `KEPT_SOUND` and `SIGHTING` rows for the sounds with most hearers, one from each spot."""
    if not (len(reports) and len(found.clocks)):
        return np.zeros(0, KEPT_SOUND), np.zeros(0, SIGHTING)
    located = associate(reports, found)
    heard = Association(reports, located.matches, located.sounds).trusted()
    if not len(heard.sounds):
        return np.zeros(0, KEPT_SOUND), np.zeros(0, SIGHTING)
    # A lead is a clock's reading less the receipt, at the usual delay of that array's radio.
    lags_s = heard.reports["received_s"] - heard.matches["site_time_s"]
    arrays, own = np.unique(heard.reports["array"], return_inverse=True)
    usual_s = np.asarray(ndimage.median(lags_s, own, np.arange(len(arrays))))
    leads_s = heard.reports["array_time_s"] - heard.matches["site_time_s"] - usual_s[own]
    order, sound = np.argsort(-heard.sounds["support"], kind="stable"), heard.matches["sound"]
    cells = np.floor(heard.sounds["position_m"][order, :2] / _SPOT_M) @ [1, 1j]
    merit = np.full(len(order), -np.inf)
    firsts = np.unique(cells, return_index=True)[1]
    merit[order[firsts]] = -firsts
    rows = np.argsort(-merit[sound], kind="stable")
    rows = rows[(ranks(own[rows]) < _BEST_SOUNDS) & np.isfinite(merit[sound[rows]])]
    is_kept = np.isin(sound, sound[rows])
    heard = heard.part(is_kept)
    sounds, seen = recast(heard.sounds, KEPT_SOUND), recast(heard.reports, SIGHTING)
    air = found.regions[heard.sounds["region"]]
    sounds["time_s"] += np.median(usual_s)
    sounds["air_mps"] = np.column_stack([air["speed_mps"], air["wind_mps"]])
    sounds["told_speed_mps"] = air["speed_mps"]
    seen["sound"], seen["lead_s"], seen["lead_sigma_s"] = (
        heard.matches["sound"],
        leads_s[is_kept],
        _LEAD_SIGMA_S,
    )
    return sounds, seen[np.argsort(seen["sound"], kind="stable")]


def with_surveyed_starts(calibration: Calibration, stays: Sequence[Stay], roster: Roster) -> Calibration:
    """Date the placement of each array that sounds first found after a move that the survey records.

    It would otherwise pass for the place that the array had left, and take that place's sounds along.
    """
    moved = {stay.tie.array for stay in stays if stay.from_s > -math.inf}
    placements = calibration.placements.copy()
    for name in moved & roster.arrays.index.keys():
        own = [stay for stay in stays if stay.tie.array == name]
        first = (placements["array"] == roster.arrays.index[name]) & (placements["from_s"] == -np.inf)
        for row in np.flatnonzero(first).tolist():
            frame = calibration.frames[calibration.regions["frame"][placements["region"][row]]]
            if frame.origin_lat_lon:
                project, xy_m = earth.projection(frame.origin_lat_lon), placements["position_m"][row, :2]
                nearest = min(own, key=lambda stay: math.dist(project(stay.tie.lon, stay.tie.lat), xy_m))
                placements["from_s"][row] = min(nearest.from_s, placements["until_s"][row])
    return replace(calibration, placements=placements)
