"""How loud a located sound was at its source, and the chance that it is of the kind that its line says.

An array cannot tell a knock nearby from a shot far off, but the site knows the range. The odds on a kind rise
with the reports that agree on it, and with a level that suits it. See journal/telling-a-gun-from-a-crow.md.
"""

import math

from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Table
from soundfix.model.location import MayBe
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND

MOST_CONFIDENCE: dict[str | None, float] = {
    MayBe.THUNDER: 0.9,
    MayBe.ECHO: 0.5,
    MayBe.NOISE: 0.7,
    MayBe.ENGINE: 0.9,
}
"""For a line with that doubt. The locator keeps most thunder back, so what is left is mostly real."""

_LOSS_DB_PER_M = 0.01  # to the air and the foliage, below 1 kHz
_NEAREST_M = 20.0  # A shorter range is mostly the fix's own error.
# The arrays hear one sound and share their mistakes, so the odds grow only as a power of the votes.
_VOTES_POWER = 1.3
# The loudest animals reach about this level at 1 m, and a shot exceeds it. Insects stay below a saw's.
_SHOT_DB, _SAW_DB = 108.0, 95.0
_DB_PER_LOG_ODDS = 4.0
# The arrays' gains may be misstated, so a level can say only so much.
_MOST_AGAINST, _MOST_FOR_SHOT, _MOST_FOR_SAW = 4.0, 2.0, 0.5


@kernel
def source_level_db(reports: Table, ranges_m: Floats) -> float:
    """Return the median of the reports' levels, each taken back to 1 m, or NaN. It overwrites the ranges."""
    count = 0
    for row in range(len(reports)):
        range_m = ranges_m[row]
        level_db = (
            reports[row]["level_db"] + 20 * math.log10(max(range_m, _NEAREST_M)) + _LOSS_DB_PER_M * range_m
        )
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
