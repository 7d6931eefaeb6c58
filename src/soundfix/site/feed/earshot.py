"""Widens the ellipse of a sound that a wrong map may have misplaced. It was still within earshot."""

import math
from collections.abc import Set

from msgspec.structs import replace

from soundfix.feed.history import Revision
from soundfix.locate.kernels.kernel import kernel
from soundfix.locate.proposal import Fix
from soundfix.model.location import SIGMAS_95, Ellipse, Location
from soundfix.site.storage.labels import Labels

EARSHOT_M = 700.0
"""A sound is nearly always within this of the middle of the arrays that heard it best."""
_LONGEST_M = 10_000.0  # No sound is heard so far, so a longer semi-major says less than that it was heard.
_NARROWEST = 1e-3  # of the semi-major; no bearing is as sharp as this
_DOUBTED_SHARE = 0.2  # A line rests on doubted ground if this share of its arrays have heard a lost sound.
_ACCOUNTED_SHARE = 0.7  # A map that fits this share of a lost sound's hearers to one place has mended there.


def usable(fix: Fix | None) -> Fix | None:
    """Return a fix that is fit to publish, or None if its ellipse is so long that it gives no position.

    An ellipse with no width holds nothing, and shows that its arithmetic has failed. It is made round.
    """
    if fix is None:
        return None
    xx, xy, yy = fix.covariance_m2
    mean_m2, spread_m2 = (xx + yy) / 2, math.hypot((xx - yy) / 2, xy)
    if not mean_m2 + spread_m2 <= (_LONGEST_M / SIGMAS_95) ** 2:
        return None
    if mean_m2 - spread_m2 > _NARROWEST**2 * (mean_m2 + spread_m2):
        return fix
    round_m2 = max(mean_m2 + spread_m2, (EARSHOT_M / SIGMAS_95) ** 2)
    return replace(fix, covariance_m2=(round_m2, 0.0, round_m2))


def widened_to_earshot(ellipse: Ellipse) -> Ellipse:
    """Return an ellipse that holds this one, and whose axes are both at least that long."""
    return Ellipse(widened_m(ellipse.semi_major_m), widened_m(ellipse.semi_minor_m), ellipse.azimuth_deg)


@kernel
def widened_m(semi_axis_m: float) -> float:
    """Return an axis of such an ellipse."""
    return max(semi_axis_m, EARSHOT_M)


def is_widened(line: Location) -> bool:
    """Return whether a line's ellipse was made by `widened_to_earshot`."""
    return bool(line.unconfirmed and line.ellipse and line.ellipse.semi_minor_m == EARSHOT_M)


def rests_on_doubted_map(
    report_ids: list[int], previous: Revision | None, labels: Labels, doubted: Set[int]
) -> bool:
    """Return whether an event's next line, from these reports in a region that loses sounds, must be wide."""
    if previous and previous.location.status == "located" and not is_widened(previous.location):
        return False
    arrays = set(labels.reports(report_ids)["array"].tolist())
    was_lost = previous and previous.location.frame is None
    if (
        previous
        and was_lost
        and len(arrays) >= _ACCOUNTED_SHARE * len(set(labels.arrays(previous.report_ids)))
    ):
        return False
    return len(arrays & doubted) >= _DOUBTED_SHARE * len(arrays)
