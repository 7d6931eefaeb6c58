"""From one cluster of links to a frame: solve it, test it against its picks, and keep what stands.

The map predicts a link between every two near arrays. Each is refitted from that prediction, with no
search, and an array stays only if enough of its neighbours bear it out.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array, eye_array
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.link.bind import bind, split
from soundfix.calibrate.link.fit import refit_links
from soundfix.calibrate.link.frame import LINKED, LinkedFrame
from soundfix.calibrate.link.graph import (
    covariances,
    extend_poses,
    misfits,
    predict,
    solve_poses,
    start_poses,
)
from soundfix.calibrate.link.heights import solve_heights
from soundfix.calibrate.link.jobs import MapJobs
from soundfix.calibrate.link.link import (
    BASE_X,
    BASE_Y,
    CANDIDATE,
    DRIFT,
    HEADING,
    LAG,
    LINK,
    UNKNOWNS,
    RangeAndNoise,
    baselines,
    candidates,
    ends_of,
)
from soundfix.calibrate.link.streams import Picks
from soundfix.model.arrays import Floats, Ints, Mask, Table

# Each pose is refitted against this many nearest; and searched against this many, to reach across a slit.
_NEIGHBOURS = 8
_SLIT_NEIGHBOURS = 32
# Without a search, chance seldom gives a fit this much evidence.
_CONFIRMED_NATS = 10.0
# Chi-squared on five unknowns, with room for heavy tails.
_MAX_MISFIT = 25.0
# An array less sure than this share of the range has heard only one side, and may be a mirror image.
_MAX_SIGMA_RANGES = 0.03
# Onsets are too rough to ask for more than this, however small the site.
_FINE_SIGMA_S = 0.015
# With more new nodes than this leaves, chains of them would start far out.
_KNOWN_SHARE = 0.95


@dataclass(frozen=True, slots=True, eq=False)
class PoseGraph:
    """A solved cluster. The links' ends index `nodes`, and the matches index the links."""

    nodes: Ints
    poses: Floats
    links: Table
    matches: Table


class Sketch(NamedTuple):
    """A cluster's rising nodes and their poses, before any is tested."""

    nodes: Ints
    poses: Floats

    def misses_s(self, links: Table) -> Floats:
        """Return how far the baseline of each link between two of its nodes is from the one that it gives."""
        links = links[np.isin(ends_of(links), self.nodes).all(axis=1)]
        drawn = predict(self.poses, np.searchsorted(self.nodes, ends_of(links)), links["value"][:, HEADING])
        return np.asarray(np.abs(baselines(links["value"] - drawn)))


def sketch(links: Table, earlier: Sketch | None = None) -> Sketch:
    """Solve a cluster's links: from an earlier sketch if that has nearly all its nodes, which is quicker."""
    nodes, links = _renumber(links)
    if earlier is None or (known := np.isin(nodes, earlier.nodes)).mean() < _KNOWN_SHARE:
        return Sketch(nodes, solve_poses(start_poses(len(nodes), links), links))
    poses = np.zeros((len(nodes), UNKNOWNS))
    poses[known] = earlier.poses[np.searchsorted(earlier.nodes, nodes[known])]
    return Sketch(nodes, solve_poses(extend_poses(poses, known, links), links))


def near_candidates(links: Table) -> Table:
    """Return a `CANDIDATE` for each pair that a rough map of a cluster puts near, to close its long loops."""
    nodes, links = _renumber(links)
    if len(nodes) <= _NEIGHBOURS:
        return np.zeros(0, CANDIDATE)
    return _candidates(nodes, _near_links(start_poses(len(nodes), links), links))


def slit_candidates(links: Table, solved: Sketch) -> Table:
    """Return a `CANDIDATE` for each pair that is fairly near on a solved map, yet many links apart."""
    nodes, links = _renumber(links)
    near = _near_links(solved.poses, links, _SLIT_NEIGHBOURS)
    return _candidates(nodes, near[~_few_hops_apart(len(nodes), links, ends_of(near))])


def _candidates(nodes: Ints, near: Table) -> Table:
    first, second = nodes[ends_of(near).T]
    return candidates(first, second, near["value"][:, LAG], near["value"][:, HEADING])


def _few_hops_apart(count: int, links: Table, pairs: Ints) -> Mask:
    """Return which pairs are at most four links apart."""
    one = coo_array((np.ones(len(links), np.bool_), tuple(ends_of(links).T)), (count, count)).tocsr()
    one = one + one.T + eye_array(count, dtype=np.bool_)
    two = one @ one
    return np.asarray((two @ two)[pairs[:, 0], pairs[:, 1]])


def survey(
    picks: Picks, links: Table, solved: Sketch, association: RangeAndNoise, map_jobs: MapJobs
) -> Iterator[PoseGraph]:
    """Test the sketch of a cluster's connected links, and yield each part that stands."""
    nodes, poses = solved
    near = _near_links(poses, _renumber(links)[1])
    near["first"], near["second"] = nodes[ends_of(near).T]
    near, matches = refit_links(picks, near, association, map_jobs)
    near["first"], near["second"] = np.searchsorted(nodes, ends_of(near).T)
    kept = (near["evidence"] >= _CONFIRMED_NATS) & (misfits(poses, near) < _MAX_MISFIT)
    max_sigma_s = max(_MAX_SIGMA_RANGES * association.range_s, _FINE_SIGMA_S)
    sharp = _position_sigmas(covariances(poses, near[kept])) < max_sigma_s
    for part in _borne_out(len(nodes), near, kept & sharp[ends_of(near)].all(axis=1)):
        standing, links = _renumber(near[part])
        own = matches[np.isin(matches["link"], part)]
        own["link"] = np.searchsorted(part, own["link"])
        yield PoseGraph(nodes[standing], solve_poses(poses[standing], links), links, own)


def _position_sigmas(covariance: Floats) -> Floats:
    return np.asarray(np.sqrt((covariance[:, BASE_X, BASE_X] + covariance[:, BASE_Y, BASE_Y]) / 2))


def _renumber(links: Table) -> tuple[Ints, Table]:
    """Return the links' distinct ends, and the links with their ends as indices into those."""
    used, ends = np.unique(ends_of(links), return_inverse=True)
    links = links.copy()
    links["first"], links["second"] = ends.T
    return used, links


def _near_links(poses: Floats, links: Table, neighbours: int = _NEIGHBOURS) -> Table:
    """Return predicted links to each pose's nearest neighbours, and along the links that it has."""
    count, places = len(poses), poses[:, [BASE_X, BASE_Y]]
    nearest = KDTree(places).query(places, min(count, neighbours + 1))[1]
    pairs = np.stack([np.repeat(np.arange(count), nearest.shape[1]), nearest.ravel()], axis=1)
    pairs = np.sort(np.concatenate([pairs[pairs[:, 0] != pairs[:, 1]], ends_of(links)]), axis=1)
    near = np.zeros(len(keys := np.unique(pairs @ [count, 1])), LINK)
    near["first"], near["second"] = np.divmod(keys, count)
    near["value"] = predict(poses, ends_of(near), np.zeros(len(near)))
    return near


def _borne_out(count: int, links: Table, confirmed: Mask) -> list[Ints]:
    """Return the confirmed links of each bound group in which every pose has two or more, by rising index."""
    kept = np.flatnonzero(confirmed)
    while True:
        ends = ends_of(links[kept])
        group = bind(count, ends, links["evidence"][kept])
        inside = group[ends[:, 0]] == group[ends[:, 1]]
        stands = inside & (np.bincount(ends[inside].ravel(), minlength=count)[ends] >= 2).all(axis=1)
        if stands.all():
            return [kept[part] for part in split(links[kept], group)]
        kept = kept[stands]


def make_frame(streams: Table, picks: Picks, solved: PoseGraph, speed_mps: float) -> LinkedFrame:
    """Return the survey in three dimensions and in metres, the right way up."""
    own, poses = streams[solved.nodes // 2], solved.poses
    runs = picks.of_nodes(solved.nodes)
    heights, height_sigmas = solve_heights(runs, poses, solved.links, solved.matches)
    over = np.diag([1.0, -1.0, -1.0])
    turned = solved.nodes % 2 == 1
    level_from_array = np.where(
        turned[:, None, None], over @ own["level_from_array"], own["level_from_array"]
    )
    heading = Rotation.from_rotvec(poses[:, [HEADING]] * [0.0, 0.0, 1.0])
    tilt = Rotation.from_rotvec(heights[:, [2, 1, 0]] * [1.0, -1.0, 0.0])
    frame_from_array = (tilt * heading).as_matrix() @ level_from_array
    position_m = np.column_stack([poses[:, BASE_X], poses[:, BASE_Y], heights[:, 0]]) * speed_mps
    upright = over if frame_from_array[:, 2, 2].sum() < 0 else np.eye(3)

    arrays = np.zeros(len(own), LINKED)
    arrays["array"], arrays["boot"] = own["array"], own["boot"]
    arrays["links"] = np.bincount(ends_of(solved.links).ravel())
    arrays["position_m"] = (position_m - position_m.mean(axis=0)) @ upright
    arrays["frame_from_array"] = upright @ frame_from_array
    arrays["reference_array_time_s"] = own["origin_array_time_s"] + poses[:, LAG]
    arrays["offset_s"] = arrays["reference_array_time_s"] - np.median(arrays["reference_array_time_s"])
    arrays["drift"] = poses[:, DRIFT] - np.median(poses[:, DRIFT])
    covariance = covariances(poses, solved.links)
    sigma = np.sqrt(covariance.diagonal(axis1=1, axis2=2))
    arrays["position_sigma_m"] = _position_sigmas(covariance) * speed_mps
    arrays["heading_sigma_rad"], arrays["offset_sigma_s"] = sigma[:, HEADING], sigma[:, LAG]
    arrays["drift_sigma"] = sigma[:, DRIFT]
    arrays["height_sigma_m"] = height_sigmas[:, 0] * speed_mps
    arrays["tilt_sigma_rad"] = height_sigmas[:, 1:].max(axis=1)
    arrays["useful_share"] = _shared_weights(runs, solved) / own["num_reports"]
    return LinkedFrame(arrays)


def _shared_weights(picks: Picks, solved: PoseGraph) -> Floats:
    """Return the weight of the picks that two or more links match, given a run for each pose."""
    ends = ends_of(solved.links)[solved.matches["link"]]
    times = np.bincount((picks.starts[ends] + ends_of(solved.matches)).ravel(), minlength=len(picks.rows))
    return np.bincount(picks.run, picks.rows["weight"] * (times >= 2)).astype(np.float64)
