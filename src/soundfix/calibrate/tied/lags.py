"""Decides roughly how far each station's reports lag over the radio, by weighing each sighting's claim.

A fit follows the sightings that it already trusts. If its first was an echo, all the direct ones would then
seem early, and be distrusted for ever. So the choice is made afresh whenever there are new sightings.
"""

import numpy as np

from soundfix.calibrate.tied.errors import LEAST_WEIGHT, compare, time_densities
from soundfix.calibrate.tied.evidence import TIME, Evidence
from soundfix.model.arrays import Ints
from soundfix.model.calibration import NO_ROW

LAG_DOF = 4.0
"""The lags' law has heavy tails, since a few arrays may reach their gateways through relays."""

_ANOTHER_SIGMAS = 3.0  # A lag that is nearer than this to the fitted one is the same, and the fit reaches it.


def choose_lags(evidence: Evidence, stations: Ints) -> None:
    """Give some stations the lag that best explains their sightings, where the fit has another."""
    grid, seen, table = evidence.grid(stations), evidence.seen, evidence.stations[stations]
    rows = grid[filled := grid != NO_ROW]
    claims_s, variances_s2 = np.zeros(grid.shape), np.ones(grid.shape)
    claims_s[filled] = -compare(evidence, rows).errors[:, TIME] - seen["sound_shift"][rows, TIME]
    variances_s2[filled] = (seen["noise"] + seen["sound_variance"])[rows, TIME] + seen["lead_sigma_s"][
        rows
    ] ** 2
    variances_s2 += (table["position_sigma_m"][:, None] / evidence.sounds["air_mps"][:, 0].mean()) ** 2
    tried_s = np.column_stack([table["lag_s"], table["usual_lag_s"], claims_s])
    direct, indirect = time_densities(tried_s[:, :, None] - claims_s[:, None], variances_s2[:, None])
    # Sounds from one spot repeat their echoes, so together they count as one.
    logs = (np.log(direct + indirect) * (filled / (1 + evidence.repeats(grid)))[:, None]).sum(axis=2)
    unusual_s = tried_s - table["usual_lag_s"][:, None]
    logs -= (LAG_DOF + 1) / 2 * np.log1p((unusual_s / evidence.spreads.lag_sigma_s) ** 2 / LAG_DOF)
    best = np.arange(len(grid)), logs.argmax(axis=1)
    other = (tried_s[best] - table["lag_s"]) ** 2 > _ANOTHER_SIGMAS**2 * variances_s2.min(axis=1)
    evidence.stations["lag_s"][stations[other]] = tried_s[best][other]
    chances = (direct / (direct + indirect))[best]
    seen["weight"][grid[filled & other[:, None]]] = chances[filled & other[:, None], None].clip(LEAST_WEIGHT)
