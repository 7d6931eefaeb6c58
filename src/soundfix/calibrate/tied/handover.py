"""Starts each of a site's two maps from the other's result. Both sides are read and written as calibrations.

A pose that is handed over is only a start. The evidence behind it, which is the ties and the sightings, goes
into each fit once.
"""

from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.georeference.georeference import sigmas_m
from soundfix.calibrate.mapping.tied_start import Known
from soundfix.calibrate.state.working_map import PLACED
from soundfix.calibrate.tied.layout import Stay, lay_out, origin_of
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import Roster
from soundfix.model.tables import find_rows, recast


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
