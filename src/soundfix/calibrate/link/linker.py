"""The order of the cold start: find the site's scale, link what can be linked, and survey each cluster."""

import itertools

import numpy as np

from soundfix.calibrate.link.bind import SURE_NATS, bind, split
from soundfix.calibrate.link.fit import fit_links
from soundfix.calibrate.link.frame import LinkedFrame
from soundfix.calibrate.link.graph import LEAST_BASELINE_S, usual_baseline_s
from soundfix.calibrate.link.jobs import MapJobs
from soundfix.calibrate.link.link import CANDIDATE, RangeAndNoise, ends_of
from soundfix.calibrate.link.network import Network
from soundfix.calibrate.link.pose_graph import (
    Sketch,
    make_frame,
    near_candidates,
    sketch,
    slit_candidates,
    survey,
)
from soundfix.calibrate.link.screen import screen
from soundfix.calibrate.link.sides import choose_sides
from soundfix.calibrate.link.streams import Picks, make_streams
from soundfix.model.arrays import Floats, Ints, Mask, Table

# How far apart two clocks may be after centring on receipt; and, where receipt says nothing, two
# clocks that are each up to 3 s off.
_CENTRED_LAG_S = 0.5
_UNCENTRED_LAG_S = 6.5
# The screens, cheapest and likeliest first: the lag, whether turned over, and the partners to fit.
# Each takes only the streams that the earlier ones left unsettled.
_SCREENS = (
    (_CENTRED_LAG_S, False, 32),
    (_UNCENTRED_LAG_S, False, 16),
    (_CENTRED_LAG_S, True, 8),
    (_UNCENTRED_LAG_S, True, 4),
)
# A screen of more pairs than this is first tried on a sample, of 50 streams on the largest site. It goes on
# if this share of them are linked. Otherwise its streams lack sounds, and are left to resection.
_SAMPLE_PAIRS = 1_000_000
_FRUITFUL_SHARE = 0.1
# Once one cluster has so many streams, the others are nearly all just quiet, so a smaller sample is tried.
_LARGE_CLUSTER_STREAMS, _LATE_SAMPLE_PAIRS = 1000, 200_000
# Partners are fitted in these steps of rank. Each step skips the pairs that earlier ones have joined.
_RANKS = (0, 2, 4, 8, 16, 32)
# On a larger site more strangers outrank the weak pairs across a border. So once one cluster holds this
# share, the streams outside it get further partners, in proportion to the site.
_STREAMS_A_PARTNER = 80
_MAIN_SHARE = 0.25
_MOST_PARTNERS = 256
# A large map may have a part that hangs by one edge, beside a long slit that no link crosses. It swings
# out by hundreds of metres, and no later step can tell. About 2,000 arrays have this many links.
_LARGE_CLUSTER_LINKS = 10_000
_SLIT_ROUNDS = 4
# A round has closed a slit if this many new and sure links miss the map by this share of the range.
_LINKS_A_SLIT = 5
_SLIT_RANGES = 0.07
# A cluster this large is the right way up, and its clocks are centred as well as they can be.
_SETTLED_STREAMS = 30
# A fit copes with a range that is wrong by a factor of two, so these cover about 30 m to 3 km.
_RANGE_FACTORS = (1.0, 1 / 3, 3.0, 1 / 9)
_PILOT_STREAMS = 48
_PILOT_PARTNERS = 3
# No link is trusted outside a triangle.
_MIN_STREAMS = 3
# Sure links from which a site's range and noise are learned.
_LINKS_TO_LEARN = 5
_PROBED_STREAMS = 250  # So many tell the share that is too quiet to about a hundredth of the site.
_PROBED_PARTNERS = 8
_PROBED_NATS = 20.0  # Chance gives this to about one stream in a thousand.
_PROBED_RATIO = 2.0  # A quiet array's neighbours seldom send over this many times the median count.


def link_arrays(
    reports: Table, speed_mps: float, *, leads_s: Floats | None = None, map_jobs: MapJobs = map
) -> list[LinkedFrame]:
    """Return the frames that some `REPORT` rows support, largest first.

    The rows are in order of receipt. The answer does not depend on how `map_jobs` spreads the work.
    `leads_s` is by array: the time less the receipt of its live deliveries, or NaN.
    """
    streams, picks = make_streams(reports, map_jobs, leads_s)
    if len(streams) < _MIN_STREAMS:
        return []
    network, association = Network(picks, map_jobs), _pilot(picks, map_jobs)
    deepened = False
    for max_lag_s, turned, partners in _SCREENS:
        association = _seek_if_fruitful(
            network, 2 * _unsettled(network) + turned, association, max_lag_s, partners
        )
        if not deepened and (deepened := bool(_in_largest(network).mean() >= _MAIN_SHARE)):
            _seek_deeper(network, association, max_lag_s)
    earlier = _close_loops(network, association)
    frames = [
        make_frame(streams, picks, solved, speed_mps)
        for links in _cluster_links(network)
        for solved in survey(picks, links, sketch(links, earlier), association, map_jobs)
    ]
    return sorted(frames, key=lambda frame: -len(frame.arrays))


def share_too_quiet(reports: Table, leads_s: Floats | None = None) -> float:
    """Return about what share of some `REPORT` rows' arrays have heard too little to be linked yet.

    A count of reports cannot tell that, since most of a quiet array's are false. So a sample of the quieter
    half is tried, at about a twentieth of the cost of linking.
    """
    counts = np.bincount(reports["array"])
    usual = np.median(counts[counts > 0])
    streams, picks = make_streams(reports[counts[reports["array"]] <= _PROBED_RATIO * usual], map, leads_s)
    if len(streams) < _MIN_STREAMS:
        return 1.0
    quiet = np.argsort(counts[streams["array"]], kind="stable")[: np.count_nonzero(counts) // 2]
    nodes, association = 2 * np.sort(quiet[:: len(quiet) // _PROBED_STREAMS + 1]), _pilot(picks, map)
    found, _ = screen(picks, nodes, association.range_s, _CENTRED_LAG_S, _PROBED_PARTNERS, map)
    links = fit_links(picks, found, association, map)
    return (1 - len(np.unique(links["first"][links["evidence"] > _PROBED_NATS])) / len(nodes)) / 2


def _pilot(picks: Picks, map_jobs: MapJobs) -> RangeAndNoise:
    """Try a sample of streams at several ranges. Return what the most fruitful one suggests."""
    nodes = 2 * np.arange(0, len(picks), max(1, len(picks) // _PILOT_STREAMS))
    best, best_nats = RangeAndNoise(), 0.0
    for factor in _RANGE_FACTORS:
        association = RangeAndNoise(range_s=factor * RangeAndNoise().range_s)
        found, _ = screen(picks, nodes, association.range_s, _CENTRED_LAG_S, _PILOT_PARTNERS, map_jobs)
        links = fit_links(picks, found, association, map_jobs)
        nats = float(np.maximum(links["evidence"] - SURE_NATS, 0.0).sum())
        if nats > best_nats + SURE_NATS:
            best, best_nats = _learn(links, association), nats
    return best


def _seek_if_fruitful(
    network: Network, nodes: Ints, association: RangeAndNoise, max_lag_s: float, partners: int
) -> RangeAndNoise:
    """Seek a sample of the nodes, and then the rest if enough of the sample have found company."""
    before = _cluster_sizes(network)
    num_pairs = _LATE_SAMPLE_PAIRS if before.max() >= _LARGE_CLUSTER_STREAMS else _SAMPLE_PAIRS
    sampled = np.arange(len(nodes)) % max(1, len(nodes) * len(network.picks) // num_pairs) == 0
    association = _seek(network, nodes[sampled], association, max_lag_s, partners)
    joined = (_cluster_sizes(network) > before)[nodes[sampled] // 2]
    if sampled.all() or joined.mean() < _FRUITFUL_SHARE:
        return association
    return _seek(network, nodes[~sampled], association, max_lag_s, partners)


def _seek(
    network: Network, nodes: Ints, association: RangeAndNoise, max_lag_s: float, partners: int
) -> RangeAndNoise:
    """Screen the nodes and fit their partners. Return what has been learned of the site."""
    found, rank = screen(network.picks, nodes, association.range_s, max_lag_s, partners, network.map_jobs)
    for low, high in itertools.pairwise(_RANKS):
        if (due := (low <= rank) & (rank < high)).any():
            cluster = network.clusters()
            network.add(
                found[due & (cluster[found["first"] // 2] != cluster[found["second"] // 2])], association
            )
            association = _learn(network.links, association)
    return association


def _seek_deeper(network: Network, association: RangeAndNoise, max_lag_s: float) -> None:
    """Fit lower-ranked partners of the streams outside the largest cluster, until they have joined it."""
    partners = min(len(network.picks) // _STREAMS_A_PARTNER, _MOST_PARTNERS)
    if partners <= _RANKS[-1]:
        return
    nodes = 2 * np.flatnonzero(~_in_largest(network))
    found, rank = screen(network.picks, nodes, association.range_s, max_lag_s, partners, network.map_jobs)
    for low in range(_RANKS[-1], partners, _RANKS[-1]):
        due = (low <= rank) & (rank < low + _RANKS[-1])
        network.add(found[due & ~_in_largest(network)[found["first"] // 2]], association)


def _close_loops(network: Network, association: RangeAndNoise) -> Sketch | None:
    """Fit the pairs that the map puts near. Return a sketch of a large cluster, if one still holds.

    In a large cluster, each round zips the slits further up.
    """
    small = [links for links in _cluster_links(network) if len(links) < _LARGE_CLUSTER_LINKS]
    network.add_untried(np.concatenate([np.zeros(0, CANDIDATE), *map(near_candidates, small)]), association)
    for _ in range(_SLIT_ROUNDS):
        large = [links for links in _cluster_links(network) if len(links) >= _LARGE_CLUSTER_LINKS]
        if not (sketches := [sketch(links) for links in large]):
            return None
        before = len(network.links)
        network.add_untried(np.concatenate(list(map(slit_candidates, large, sketches))), association)
        sure = network.links[before:][network.links["evidence"][before:] >= SURE_NATS]
        misses_s = np.concatenate([drawn.misses_s(sure) for drawn in sketches])
        if np.count_nonzero(misses_s > _SLIT_RANGES * association.range_s) < _LINKS_A_SLIT:
            return max(sketches, key=lambda drawn: len(drawn.nodes))
    return None


def _in_largest(network: Network) -> Mask:
    cluster = network.clusters()
    return np.asarray(cluster == np.bincount(cluster).argmax())


def _learn(links: Table, association: RangeAndNoise) -> RangeAndNoise:
    sure = links["evidence"] >= SURE_NATS
    if np.count_nonzero(sure) < _LINKS_TO_LEARN:
        return association
    # Sure links are the cleanest, and assuming too little noise loses more links than too much.
    noise = max(1.0, float(np.median(links["noise"][sure])))
    return RangeAndNoise(float(np.median(links["range_s"][sure])), noise)


def _unsettled(network: Network) -> Ints:
    """Return the streams that are in no large cluster."""
    return np.flatnonzero(_cluster_sizes(network) < min(_SETTLED_STREAMS, len(network.picks) / 2))


def _cluster_sizes(network: Network) -> Ints:
    """Return the size of each stream's cluster."""
    cluster = network.clusters()
    return np.asarray(np.bincount(cluster)[cluster])


def _cluster_links(network: Network) -> list[Table]:
    """Return the links of each cluster that is still bound once every stream has been given its side.

    A cluster whose streams all seem to stand on one spot is no map.
    """
    links = choose_sides(network.trusted())
    group = bind(2 * len(network.picks), ends_of(links), links["evidence"])
    clusters = (links[inside] for inside in split(links, group))
    return [each for each in clusters if usual_baseline_s(each) >= LEAST_BASELINE_S]
