"""The cold start's steps one at a time, against numerical derivatives and naive twins."""

import numpy as np
import pytest

from soundfix.calibrate.link import graph, screen
from soundfix.calibrate.link.bind import BINDING_NATS, LIKELY_NATS, SURE_NATS, bind
from soundfix.calibrate.link.fit import refit_links
from soundfix.calibrate.link.link import BASE_Y, HEADING, LINK, UNKNOWNS, RangeAndNoise, ends_of, reread
from soundfix.calibrate.link.pose_graph import Sketch, sketch, slit_candidates
from soundfix.calibrate.link.streams import MIN_REPORTS, PICK, Picks, make_streams, starts_of
from soundfix.calibrate.link.triangles import misclosures
from soundfix.model.report import REPORT

SIGMAS = np.array([0.03, 0.01, 0.01, 0.005, 1e-5])


def random_poses(rng, count):
    return rng.uniform(-1, 1, (count, UNKNOWNS)) * [np.pi, 1.0, 1.0, 3.0, 2e-5]


def links_between(poses, ends):
    links = np.zeros(len(ends), LINK)
    links["first"], links["second"] = ends.T
    links["value"] = graph.predict(poses, ends, np.zeros(len(ends)))
    links["information"], links["evidence"] = np.diag(SIGMAS**-2), 50.0
    return links


def test_the_pose_graphs_slopes_match_numerical_ones():
    poses, ends = random_poses(np.random.default_rng(1), 2), np.array([[0, 1]])
    value = graph.predict(poses, ends, np.zeros(1))
    steps = 1e-7 * np.eye(2 * UNKNOWNS).reshape(-1, 2, UNKNOWNS)
    numerical = [(graph.predict(poses + step, ends, value[:, HEADING]) - value)[0] / 1e-7 for step in steps]
    assert graph.slopes(poses, ends, value)[0] == pytest.approx(np.transpose(numerical), abs=1e-5)


def test_the_pose_graph_closes_a_ring_and_ignores_a_false_link():
    rng, count = np.random.default_rng(2), 60
    poses = random_poses(rng, count)
    angle = np.linspace(0, 2 * np.pi, count, endpoint=False)
    poses[:, 1], poses[:, 2] = 8 * np.cos(angle), 8 * np.sin(angle)
    ends = np.array([(k, (k + step) % count) for k in range(count) for step in (1, 2)] + [(0, 30)])
    links = links_between(poses, ends)
    links["value"][-1], links["evidence"][-1] = [1.0, 0.5, 0.2, 1.0, 0.0], LIKELY_NATS
    misfit = graph.misfits(graph.solve_poses(graph.start_poses(count, links), links), links)
    assert misfit[:-1].max() < 0.1
    assert misfit[-1] > 1e4


def test_misclosures_of_true_triangles_are_chi_squared():
    rng, count = np.random.default_rng(3), 2000
    sides = np.arange(3 * count).reshape(count, 3)
    ends = np.stack([sides.ravel(), np.roll(sides, -1, axis=1).ravel()], axis=1)
    links = links_between(random_poses(rng, 3 * count), ends)
    links["value"] += rng.normal(size=(len(links), UNKNOWNS)) * SIGMAS
    factors = rng.choice([-1.0, 1.0], (count, 3, UNKNOWNS))
    links["value"] *= factors.reshape(-1, UNKNOWNS)
    chi2 = misclosures(links, np.linalg.inv(links["information"]), sides, factors)
    assert chi2.mean() == pytest.approx(UNKNOWNS, rel=0.06)


def test_a_link_reads_the_same_backward_and_turned_over():
    poses = random_poses(np.random.default_rng(4), 4)
    poses[1::2] = poses[::2]
    poses[1::2, [HEADING, BASE_Y]] *= -1
    link = links_between(poses, np.array([[0, 2]]))
    for ends in np.array([[[2, 0]], [[1, 3]], [[3, 1]]]):
        read = reread(link, *ends.T)
        assert (ends_of(read) == ends).all()
        assert read["value"] == pytest.approx(links_between(poses, ends)["value"])


@pytest.mark.parametrize(
    ("bridges", "groups"),
    [
        ([(0, 3, BINDING_NATS)], 1),
        ([(0, 3, SURE_NATS)], 2),
        ([(0, 3, SURE_NATS), (0, 4, SURE_NATS), (0, 5, SURE_NATS)], 2),
        ([(0, 3, SURE_NATS), (1, 4, SURE_NATS)], 1),
    ],
)
def test_groups_join_only_on_strong_or_separate_links(bridges, groups):
    links = np.array([(a, b, 60.0) for a, b in [(0, 1), (1, 2), (3, 4), (4, 5)]] + bridges)
    assert len(set(bind(6, links[:, :2].astype(np.int64), links[:, 2]))) == groups


def evidence_of_twins(reports):
    """Of the link between two arrays on one pole, which both make these reports."""
    both = np.repeat(reports, 2)
    both["array"][1::2] = 1
    link = np.zeros(1, LINK)
    link["second"] = 2
    return refit_links(make_streams(both, map)[1], link, RangeAndNoise(), map)[0]["evidence"][0]


def test_a_hundred_sounds_from_one_spot_weigh_as_a_few():
    rng = np.random.default_rng(5)
    bearing = rng.permutation(np.concatenate([rng.normal(1.0, 0.02, 100), rng.uniform(2.0, 6.0, 30)]))
    reports = np.zeros(len(bearing), REPORT)
    reports["doa"][:, 0], reports["doa"][:, 1], reports["reliability"] = np.cos(bearing), np.sin(bearing), 1
    reports["array_time_s"] = reports["received_s"] = 5.0 * np.arange(len(bearing))
    spot = np.abs(bearing - 1.0) < 0.2
    alone, with_spot = evidence_of_twins(reports[~spot]), evidence_of_twins(reports)
    assert alone > 30 * 5
    assert alone * 26 / 30 < with_spot <= alone * 36 / 30


def test_a_noisy_array_keeps_as_many_picks_on_the_largest_site_as_alone():
    rng, noisy_reports = np.random.default_rng(6), 200
    counts = np.append(noisy_reports, np.full(19_999, MIN_REPORTS))
    reports = np.zeros(counts.sum(), REPORT)
    bearing = rng.uniform(-np.pi, np.pi, len(reports))
    reports["doa"][:, 0], reports["doa"][:, 1], reports["reliability"] = np.cos(bearing), np.sin(bearing), 1
    reports["array"] = np.repeat(np.arange(len(counts)), counts)
    times_s = [np.linspace(0.0, 100.0, count) for count in counts]
    reports["array_time_s"] = reports["received_s"] = np.concatenate(times_s)
    alone, among = (make_streams(some, map)[1] for some in (reports[:noisy_reports], reports))
    assert len(among) == len(counts)
    assert among.starts[1] == alone.starts[1] == noisy_reports


def random_picks(rng, runs, each=40):
    rows = np.zeros(runs * each, PICK)
    rows["time_s"] = np.sort(rng.uniform(-30, 30, (runs, each)), axis=1).ravel()
    rows["bearing_rad"], rows["kind"] = rng.uniform(-np.pi, np.pi, len(rows)), rng.integers(1, 4, len(rows))
    rows["weight"], rows["odds"], rows["lone"] = rng.uniform(0.3, 1.0, (3, len(rows)))
    return Picks(rows, starts_of(np.full(runs, each)))


def naive_signature(run, values, cell_s):
    """A run's values round the ring, a pick and a cell at a time."""
    cells = np.zeros(384, complex)
    for pick, value in zip(run, values, strict=True):
        at = pick["time_s"] / cell_s + 128 * pick["kind"]
        for cell in (int(np.floor(at)), int(np.floor(at)) + 1):
            weight = pick["weight"] * pick["odds"] ** 0.5 * pick["lone"] ** 0.25
            cells[cell % 384] += value * weight * (1 - abs(at - cell))
    cells = np.array([cell - np.roll(cells, 50 - k)[:101].mean() for k, cell in enumerate(cells)])
    return cells / np.sqrt(np.abs(cells) * np.abs(cells).sum() + 1e-30)


def naive_likeness(one, two, cell_s, shift):
    """The screen's score of one pair at one shift, and their heading there."""
    counts, bearings = (
        np.vdot(naive_signature(two, of(two), cell_s), np.roll(naive_signature(one, of(one), cell_s), shift))
        for of in (lambda run: np.ones(len(run)), lambda run: np.exp(1j * run["bearing_rad"]))
    )
    return abs(bearings) + 1.3 * counts.real, shift * cell_s, np.angle(bearings)


def test_the_screen_ranks_partners_as_its_naive_twin_does():
    picks = random_picks(np.random.default_rng(6), 12)
    runs = np.split(picks.rows, picks.starts[1:-1])
    found, rank = screen.screen(picks, np.array([0]), 0.5, 1.0, 11, map)
    best = {
        2 * k: max(naive_likeness(runs[0], runs[k], 0.5, shift) for shift in range(-2, 3))
        for k in range(1, 12)
    }
    assert list(rank) == list(range(11))
    assert list(found["second"]) == sorted(best, key=best.get, reverse=True)
    for _, second, lag_s, heading_rad in found:
        assert (lag_s, heading_rad) == pytest.approx(best[second][1:], abs=1e-3)


def test_the_screen_finds_a_partner_across_its_tiles(monkeypatch):
    monkeypatch.setattr(screen, "_TILE", 256)
    picks = random_picks(np.random.default_rng(7), 600)
    first, last = picks.rows[:40], picks.rows[-40:]
    last[:] = first
    last["time_s"] += 1.0
    last["bearing_rad"] -= np.pi / 4
    found, _ = screen.screen(picks, 2 * np.arange(600), 1.25, 1.0, 1, map)
    assert found[0].tolist() == pytest.approx((0, 1198, 1.0, np.pi / 4), abs=0.51)
    assert found[-1].tolist() == pytest.approx((1198, 0, -1.0, -np.pi / 4), abs=0.51)


def test_a_solved_map_offers_the_pairs_across_a_slit_but_not_those_already_joined():
    row, column = np.divmod(np.arange(400), 20)
    poses = np.zeros((400, UNKNOWNS))
    poses[:, 1], poses[:, 2] = 0.8 * column, 0.8 * row
    near = np.argwhere(np.triu(np.hypot(row[:, None] - row, column[:, None] - column) < 1.5, 1))
    west = column < 10
    slit = (west[near[:, 0]] != west[near[:, 1]]) & (row[near].max(axis=1) > 2)
    links = links_between(poses, near[~slit])
    found = slit_candidates(links, sketch(links))
    first, second = found["first"], found["second"]
    across = west[first] != west[second]
    hops = np.maximum(np.abs(row[first] - row[second]), np.abs(column[first] - column[second]))
    assert set(range(6, 20)) <= set(row[first[across]].tolist())
    assert (hops[~across] > 4).all()


def test_a_sketch_carries_on_from_an_earlier_one_in_its_axes_and_fills_in_new_nodes():
    rng, (row, column) = np.random.default_rng(0), np.divmod(np.arange(400), 20)
    poses = np.column_stack([rng.uniform(-3, 3, 400), column, row, rng.normal(size=400), np.zeros(400)])
    near = np.argwhere(np.triu(np.hypot(row[:, None] - row, column[:, None] - column) < 1.5, 1))
    links, known = links_between(poses, near), np.flatnonzero((row < 16) | (column < 16))
    solved = sketch(links, Sketch(known, poses[known]))
    assert np.abs(solved.poses - poses)[:, 1:].max() < 1e-6
    assert solved.misses_s(links).max() < 1e-6
