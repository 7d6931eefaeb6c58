"""What a locator hands to the arbiter."""

import math
from enum import IntEnum
from typing import Literal

import msgspec

from soundfix.model.location import MayBe


class Sort(IntEnum):
    """The model that a source was located with."""

    BANG = 0
    LASTING = 1
    MOVING = 2


SORT_NAMES: tuple[Literal["lasting", "moving"] | None, ...] = (None, "lasting", "moving")
"""By sort, its `sort` on the feed."""


RUN_DOUBTS = (None, MayBe.ENGINE, MayBe.SEVERAL)
"""By the number that compiled code gives a run's doubt."""


class Fix(msgspec.Struct, frozen=True, gc=False):
    """Where a sound was, in its region's frame."""

    x_m: float
    y_m: float
    z_m: float
    covariance_m2: tuple[float, float, float]
    """Horizontal xx, xy and yy, whole: the truth lies inside its 95% ellipse at least 95% of the time."""
    log_odds: float = math.inf
    """On a real sound, against chance."""


class Proposal(msgspec.Struct, frozen=True, gc=False):
    """The newest view of one track, replacing all earlier ones. Each is meant to become a revision.

    At any moment a report is in at most one of a locator's tracks. The proposal that frees a report
    comes before the one that takes it.
    """

    track: int
    """Unique within one locator."""
    decided_s: float
    """The receipt of the report, or the deadline, that prompted it. Never falls from one to the next."""
    report_ids: list[int]
    """Exactly the reports used, rising. Empty withdraws the track."""
    kind: int
    time_s: float
    """The site time of the sound; rough when there is no fix."""
    region: int
    """Index into the calibration's regions."""
    fix: Fix | None
    """None on a withdrawal, and for reports in a degraded region that agree but are too few to locate."""
    merged_into: int | None = None
    """On a withdrawal, the track that replaces this one."""
    sort: Sort = Sort.BANG
    kin_ids: tuple[int, ...] = ()
    """For a source that lasts, some of its reports from just before these. Their events are its incident."""
    may_be: MayBe | None = None
    """What else it may be, as far as its finder knows. Any run that has not stayed put may be an engine."""
    is_joint: bool = False
    """It was solved together with the map, so it is a better opinion than a locator's on the same reports."""
    is_refinement: bool = False
    """It only adds reports to its track's last proposal, and bears out that one's kind and ellipse."""
