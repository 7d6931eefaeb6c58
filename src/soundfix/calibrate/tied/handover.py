"""Starts each of a site's two maps from the other's result. Both sides are read and written as calibrations.

A pose that is handed over is only a start. The evidence behind it, which is the ties and the sightings, goes
into each fit once.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy import ndimage

from soundfix.calibrate.georeference.georeference import sigmas_m
from soundfix.calibrate.mapping.tied_start import Known
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import PLACED
from soundfix.calibrate.tied.layout import Stay, lay_out, origin_of
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.locate.batch import associate
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration, Frame
from soundfix.model.report import Roster
from soundfix.model.sightings import KEPT_SOUND, SIGHTING
from soundfix.model.tables import find_rows, joined, ranks, recast

_REPORTS_PER_ARRAY = 80  # So many of a spell's last reports are matched again.
_BEST_SOUNDS = 8  # An array keeps so many, and about as many again stay for its neighbours' sake.
_SPOT_M = 40.0  # Sounds within this distance of each other share their paths' errors.
_SAME_PLACE_M = 50.0  # An array that the two maps put farther apart has moved.
_CROSSING_S = 5.0  # A sound has reached all its hearers within this time.
_LEAD_SIGMA_S = 0.1  # of a lead that rests on one spell's receipts, until the heartbeats have been fitted


class Places:
    """Where the map from sounds may look for each array first."""

    def __init__(self, stays: Sequence[Stay], roster: Roster) -> None:
        self._stays, self._roster = stays, roster
        self._tied = np.zeros(0, PLACED)

    def at(self, now_s: float, published: Calibration) -> Known:
        """Return what a published map from ties knows, or else what the ties say."""
        tied = self._ties_at(now_s)
        if not is_from_ties(published) or published.frames[0].origin_lat_lon is None:
            return Known(tied)
        present = published.arrays["placement"]
        places = recast(published.placements[present[present != NO_ROW]], PLACED)
        rejected = published.ties["array"][published.ties["rejection"] != NO_ROW]
        tied = tied[~np.isin(tied["array"], rejected)]
        rows = find_rows(tied["array"], places["array"])
        for name in ("tie_lat_lon", "tie_sigma_m"):
            places[name][rows != NO_ROW] = tied[name][rows[rows != NO_ROW]]
        clocks = published.arrays["clock"]
        return Known(places, published.clocks[clocks[clocks != NO_ROW]])

    def _ties_at(self, now_s: float) -> Table:
        if len(self._tied) < len(self._stays):
            ties = [stay.tie for stay in self._stays]
            self._tied = recast(lay_out(self._stays, origin_of(ties, None))[0], PLACED)
            self._tied["tie_lat_lon"] = [(tie.lat, tie.lon) for tie in ties]
            self._tied["tie_sigma_m"] = sigmas_m(ties)
        tied, index = self._tied, self._roster.arrays.index
        tied["array"] = [index.get(stay.tie.array, NO_ROW) for stay in self._stays]
        tied = tied[(tied["array"] != NO_ROW) & (tied["from_s"] <= now_s) & (now_s < tied["until_s"])]
        return np.asarray(tied[np.argsort(tied["array"])])


def handed_back(found: Calibration, earlier: Calibration, reports: Table, frame: Frame) -> Calibration:
    """Return a map from sounds as a map from ties in this frame, for one to carry on from.

    Its sightings are drawn from `reports`, which `found` can read. `earlier` is the last map from ties, or
    empty. Its sightings from before those reports are kept too.
    """
    old_sounds, old_seen = _carried(earlier, found)
    until_s = reports["received_s"].min(initial=np.inf) - _CROSSING_S
    old_seen = old_seen[old_sounds["time_s"][old_seen["sound"]] < until_s]
    sounds, seen = _sightings(found, reports[-_REPORTS_PER_ARRAY * len(found.arrays) :])
    seen["sound"] += len(old_sounds)
    placements = found.placements.copy()
    placements["handling"] = placements["clutter_hz"] = 0
    return replace(
        found,
        frames=(frame,),
        placements=placements,
        kept_sounds=joined(old_sounds, sounds),
        sightings=joined(old_seen, seen),
        link_delays=earlier.link_delays,
    )


def _sightings(found: Calibration, reports: Table) -> tuple[Table, Table]:
    """Return `KEPT_SOUND` and `SIGHTING` rows for the sounds with most hearers, one from each spot."""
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


def _carried(earlier: Calibration, found: Calibration) -> tuple[Table, Table]:
    """Return an earlier map's sounds in the axes of `found`, and the sightings of arrays that have stayed."""
    count = min(len(earlier.arrays), len(found.arrays))
    rows = [each.arrays["placement"][:count] for each in (earlier, found)]
    if not (both := (rows[0] != NO_ROW) & (rows[1] != NO_ROW)).any():
        return np.zeros(0, KEPT_SOUND), np.zeros(0, SIGHTING)
    then, now = earlier.placements[rows[0][both]], found.placements[rows[1][both]]
    shift_m = np.median(now["position_m"] - then["position_m"], axis=0)
    stayed = np.linalg.norm((now["position_m"] - then["position_m"] - shift_m)[:, :2], axis=1) < _SAME_PLACE_M
    since_s = np.full(len(earlier.arrays), np.inf)
    since_s[then["array"][stayed]] = then["from_s"][stayed]
    sounds, seen = earlier.kept_sounds.copy(), earlier.sightings
    sounds["position_m"] += shift_m
    return sounds, seen[sounds["time_s"][seen["sound"]] >= since_s[seen["array"]]]
