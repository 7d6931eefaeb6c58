"""How loud a located sound was at its source, and the chance that it is of the kind that its line says.

An array cannot tell a knock nearby from a shot far off, but the site knows the range. The odds on a kind rise
with the reports that agree on it, and with a level that suits it. See journal/telling-a-gun-from-a-crow.md.
"""

import math

import numpy as np

from soundfix.locate.fit.kind import LOUDEST_ANIMAL_DB, level_at_source_db
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import brief
from soundfix.model.location import MayBe
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND

MOST_CONFIDENCE: dict[str | None, float] = {
    MayBe.THUNDER: 0.9,
    MayBe.ECHO: 0.5,
    MayBe.NOISE: 0.7,
    MayBe.ENGINE: 0.9,
}
"""For a line with that doubt. The locator keeps most thunder back, so what is left is mostly real."""

# The arrays hear one sound and share their mistakes, so the odds grow only as a power of the votes.
_VOTES_POWER = 1.3
# A shot is louder at 1 m than any animal, and insects stay below a saw's level.
_SHOT_DB, _SAW_DB = LOUDEST_ANIMAL_DB, 95.0
_DB_PER_LOG_ODDS = 4.0
# The arrays' gains may be misstated, so a level can say only so much.
_MOST_AGAINST, _MOST_FOR_SHOT, _MOST_FOR_SAW = 4.0, 6.0, 0.5


@brief
def ranges_to_m(source_m: tuple[float, float, float], rows: Ints, clocks: Table, placements: Table) -> Floats:
    """Return how far a sound is from the arrays with these clock rows; NaN for NO_ROW."""
    ranges_m = np.full(len(rows), np.nan)
    for i in range(len(rows)):
        if rows[i] != NO_ROW:
            x_m, y_m, z_m = placements[clocks[rows[i]]["placement"]]["position_m"]
            ranges_m[i] = math.hypot(math.hypot(x_m - source_m[0], y_m - source_m[1]), z_m - source_m[2])
    return ranges_m


@kernel
def source_level_db(reports: Table, ranges_m: Floats) -> float:
    """Return the median of the reports' levels, each taken back to 1 m, or NaN. It overwrites the ranges."""
    count = 0
    for row in range(len(reports)):
        level_db = level_at_source_db(reports[row]["level_db"], ranges_m[row])
        if math.isfinite(level_db):
            place, count = count, count + 1
            while place > 0 and level_db < ranges_m[place - 1]:
                ranges_m[place], place = ranges_m[place - 1], place - 1
            ranges_m[place] = level_db
    return float(ranges_m[count // 2] + ranges_m[(count - 1) // 2]) / 2 if count else math.nan


@kernel
def confidence(kind: int, reports: Table, source_db: float) -> float:
    """Return the chance that the reports' sound is of this kind, in whole hundredths from 0.01 to 0.99."""
    votes = 0
    for row in range(len(reports)):
        votes += reports[row]["kind"] == kind
    log_odds = _VOTES_POWER * math.log((votes + 0.5) / (len(reports) - votes + 0.5))
    if kind in (GUNSHOT_KIND, CHAINSAW_KIND) and not math.isnan(source_db):
        least_db, most = (_SHOT_DB, _MOST_FOR_SHOT) if kind == GUNSHOT_KIND else (_SAW_DB, _MOST_FOR_SAW)
        log_odds += min(max((source_db - least_db) / _DB_PER_LOG_ODDS, -_MOST_AGAINST), most)
    return min(max(round(100 / (1 + math.exp(-log_odds))), 1), 99) / 100
