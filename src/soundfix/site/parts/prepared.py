"""An epoch as a core makes it ready on another thread, while the feed goes on."""

from typing import NamedTuple

from soundfix.locate.locator import Setting
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.reachability import Survey
from soundfix.site.health.regions import Regions
from soundfix.site.parts.ground import Ground
from soundfix.site.parts.tracks import Tracks


class Prepared(NamedTuple):
    """An epoch for one ground, with all that can be worked out from it beforehand."""

    epoch: Epoch
    ground: Ground
    regions: Regions
    keepers: dict[str, int]
    survey: Survey | None
    setting: Setting
    renewed: Tracks | None
    """If the ground has new local numbers: the locator with which the core begins again."""
