"""Compares the sounds on the borders of the service's districts with those inside one.

A line is on a border if it cites arrays of two districts, so that it rests on the stitch between them.
"""

import numpy as np

from soundfix.districts.version import REGIONS_A_DISTRICT
from soundfix.model.arrays import Ints
from soundfix.model.report import Names
from soundfix.simulator.scoring.feed import UNKNOWN, Feed
from soundfix.simulator.scoring.figures import Figures, median, percentile, prefixed, share
from soundfix.simulator.scoring.maps import Map
from soundfix.simulator.scoring.verdicts import Verdicts
from soundfix.simulator.world import World


def homes_of(world: World, maps: list[Map], regions: Names) -> Ints:
    """Return each array's district in the last map that has it, or UNKNOWN. Its region's name tells."""
    numbers = [int(name[1:]) if name[1:].isdecimal() else UNKNOWN for name in regions.names]
    homes, of_region = np.full(len(world.roster.arrays), UNKNOWN), np.array(numbers) // REGIONS_A_DISTRICT
    for each in maps:
        homes[each.arrays["array"]] = of_region[each.arrays["region"]]
    return homes


def border_figures(world: World, feed: Feed, verdicts: Verdicts, homes: Ints) -> Figures:
    """Return the errors and misses of final revisions on each kind of ground, if the site has borders."""
    if len(np.setdiff1d(homes, UNKNOWN)) < 2:
        return {}
    known = feed.cited_report != UNKNOWN
    line, home = feed.citing_line[known], homes[world.reports["array"][feed.cited_report[known]]]
    line, home = line[home != UNKNOWN], home[home != UNKNOWN]
    any_home, on_border = np.zeros(len(feed.lines), np.int64), np.zeros(len(feed.lines), np.bool_)
    any_home[line] = home
    on_border[line[home != any_home[line]]] = True
    error_m, figures = np.hypot(*verdicts.offset_m.T), Figures()
    for name, lines in ("border", feed.final & on_border), ("inside", feed.final & ~on_border):
        errors = {"median_m": median(error_m[lines]), "p95_m": percentile(error_m[lines], 95)}
        figures |= prefixed(name, errors | {"misses": share(verdicts.missed[lines])})
    return figures
