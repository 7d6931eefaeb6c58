"""Which side of each array is up.

Sounds along one line, such as a track or two camps, fit an array's mirror image across that line as
well as the array itself, and the image is the array turned over. Only sounds from all round can tell.
"""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import minimum_spanning_tree

from soundfix.calibrate.link.bind import LIKELY_NATS, best_of_each, components
from soundfix.calibrate.link.fit import fit_links
from soundfix.calibrate.link.jobs import MapJobs
from soundfix.calibrate.link.link import LAG, RangeAndNoise, candidates, ends_of, reread
from soundfix.calibrate.link.streams import Picks
from soundfix.model.arrays import Mask, Table

# A link must beat its image by this much; by more if it says that one array is upside down, as few are.
_UPRIGHT_MARGIN_NATS = 3.0
_TURNED_MARGIN_NATS = 10.0
# A link tells its arrays' sides with this much from its poorest side. Chance seldom gives as much.
_TELLING_NATS = 8.0
# With this much, an upright link needs no test against its image.
_PLAIN_NATS = 12.0


def _turned(links: Table) -> Mask:
    return np.asarray((links["first"] + links["second"]) % 2 == 1)


def right_way_up(picks: Picks, links: Table, association: RangeAndNoise, map_jobs: MapJobs) -> Table:
    """Return each link or its mirror image, where one clearly beats the other."""
    plain = ~_turned(links) & (links["all_round"] >= _PLAIN_NATS)
    tested = links[~plain]
    images = candidates(
        tested["first"], tested["second"] ^ 1, tested["value"][:, LAG], tested["turned_heading_rad"]
    )
    both = np.concatenate([tested, fit_links(picks, images, association, map_jobs)])
    rival = np.maximum(np.roll(both["evidence"], len(tested)), LIKELY_NATS - _UPRIGHT_MARGIN_NATS)
    margin = both["evidence"] - rival
    # A margin alone cannot turn an array over, since the search may have missed the upright fit.
    surely_turned = (margin >= _TURNED_MARGIN_NATS) & (both["all_round"] >= _TELLING_NATS)
    clear = np.where(_turned(both), surely_turned, margin >= _UPRIGHT_MARGIN_NATS)
    return np.concatenate([links[plain], both[clear]])


def choose_sides(links: Table) -> Table:
    """Give each stream one side, and return the best link of each pair, between those nodes, if it agrees.

    Among streams that telling links join, the greater number stand. Any other stream stands too.
    """
    count = ends_of(links).max(initial=0) // 2 + 1
    links = links[best_of_each(ends_of(links) // 2 @ [count, 1], links["evidence"])]
    telling = links[links["all_round"] >= _TELLING_NATS]
    streams = ends_of(telling) // 2
    tree = minimum_spanning_tree(coo_array((1 / telling["all_round"], tuple(streams.T)), (count, count)))
    branches = ends_of(telling[np.isin(streams @ [count, 1], np.column_stack(tree.nonzero()) @ [count, 1])])
    # Each tree appears twice among the nodes, once either way up.
    part = components(2 * count, *np.concatenate([branches, branches ^ 1]).T)
    votes = np.bincount(part[::2], minlength=len(part))[part] + part / len(part)
    turned = votes[1::2] > votes[::2]
    first, second = (ends_of(links) ^ turned[links["first"] // 2, None]).T
    return np.asarray(reread(links, first, second)[second % 2 == turned[second // 2]])
