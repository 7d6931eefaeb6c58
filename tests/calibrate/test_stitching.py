import msgspec
import numpy as np
import pytest

from soundfix.calibrate.stitching.stitcher import of_the_whole
from soundfix.model.calibration import NUMBERS_PER_CELL
from soundfix.site.seeding import seed_for
from tests.calibrate.celled import Celled, published, score
from tests.calibrate.driving import Drive, grove
from tests.calibrate.sketched import Sketch


@pytest.mark.parametrize("num_ties", [0, 8])
def test_cells_in_any_axes_become_one_honest_frame(num_ties):
    missed = []
    for seed in range(4):
        site = Sketch(3, 3, seed=seed)
        ties = site.ties(num_ties)
        site.stitch(ties)
        assert len(set(site.names().values())) == 1
        assert bool(site.cells[1].last.frames[0].origin_lat_lon) == bool(ties)
        errors_m, outside, sizes_m = site.judge()
        assert np.median(errors_m) < 12
        assert np.median(sizes_m) < 35
        assert not site.stitch(ties)
        missed.append(outside.mean())
    assert np.mean(missed) <= 0.05


def test_a_chain_of_cells_has_ellipses_that_cover_its_swing():
    missed, bare = [], []
    for seed in range(4):
        site = Sketch(8, 1, bending_m=6.0, seed=seed)
        site.stitch()
        missed.append(site.judge()[1].mean())
        for cell in site.cells.values():
            cell.last.placements["shared_covariance_m2"] = cell.last.placements["bending_covariance_m2"]
        bare.append(site.judge()[1].mean())
    assert np.mean(missed) <= 0.05 < np.mean(bare)


def test_a_cell_that_does_not_fit_is_a_frame_of_its_own_until_it_does():
    site = Sketch(3, 3)
    site.stitch()
    before, positions_m = site.names(), site.cells[5].chart.placements["position_m"]
    sheared_m = np.outer(positions_m[:, 1] - positions_m[:, 1].mean(), [0.1, 0, 0])
    positions_m += sheared_m
    site.cells[5].publish()
    site.stitch()
    names = site.names()
    assert [cell for cell in names if names[cell] != before[cell]] == [5]
    assert site.judge([cell for cell in names if cell != 5])[1].mean() <= 0.05
    positions_m -= sheared_m
    site.cells[5].publish()
    site.stitch()
    assert site.names() == before


def test_new_ties_give_one_new_name_though_the_cells_hear_of_it_one_by_one():
    site = Sketch(2, 2)
    site.stitch()
    untied, ties = site.names()[1], site.ties(6)
    site.stitch(ties, told=[2])
    tied = site.names()[2]
    site.stitch(ties)
    assert set(site.names().values()) == {tied} != {untied}
    site.stitch(ties[1:])
    assert set(site.names().values()) == {tied}
    site.stitch()
    (last,) = set(site.names().values())
    assert last not in (tied, untied)
    assert site.cells[1].last.frames[0].origin_lat_lon is None


def test_a_wrong_tie_is_rejected_in_the_cell_that_has_its_array():
    site = Sketch(2, 2)
    ties = site.ties(7)
    ties[0] = msgspec.structs.replace(ties[0], lat=ties[0].lat + 0.01)
    site.stitch(ties)
    home = next(cell for cell in site.cells.values() if ties[0].array in cell.own)
    assert [home.roster.arrays.names[array] for array, _ in home.last.rejected_ties] == [ties[0].array]
    assert site.judge()[0].max() < 25


def test_an_array_that_one_cell_has_seen_move_does_not_pull_the_stitch():
    site = Sketch(2, 1)
    site.stitch()
    cell = site.cells[1]
    before_m, moved = cell.last.placements["position_m"].copy(), np.flatnonzero(~cell.is_own)[:3]
    cell.chart.placements["position_m"][moved, 0] += 400
    cell.publish()
    site.stitch()
    assert np.abs(np.delete(cell.last.placements["position_m"] - before_m, moved, 0))[:, :2].max() < 1


def test_the_map_from_before_the_division_follows_the_cells_frame():
    site, whole = Sketch(2, 2), Sketch(1, 1, arrays_a_cell=600)
    assert (whole.true_m == site.true_m).all()
    site.stitch(site.ties(6))
    whole.cells[1].stitch = of_the_whole(cell.stitch for cell in site.cells.values())
    whole.cells[1].publish()
    assert whole.names()[1] == site.names()[1]
    assert whole.judge()[1].mean() <= 0.05


@pytest.fixture(scope="module")
def divided():
    world = grove(duration_s=600.0)
    return world, Drive(world, ties=world.ties).until(300).last


def test_a_seed_has_only_its_arrays_rows_and_region_numbers_of_its_own(divided):
    world, parent = divided
    wanted = world.roster.arrays.names[::3]
    names, seed = seed_for(parent, world.roster.arrays.names, [*wanted[::-1], "stranger"], 7)
    assert (names, seed.frames, seed.cell) == (wanted, parent.frames, 7)
    assert set(seed.regions["number"] // NUMBERS_PER_CELL) == {7}
    for table, column, field in (("placements", "placement", "position_m"), ("clocks", "clock", "offset_s")):
        rows = getattr(seed, table)[seed.arrays[column]]
        assert rows["array"].tolist() == list(range(len(names)))
        assert (rows[field] == getattr(parent, table)[parent.arrays[column][::3]][field]).all()
    assert (seed.placements["array"][seed.clocks["placement"]] == seed.clocks["array"]).all()
    assert not seed_for(parent, world.roster.arrays.names, [], 7)[1].frames


def test_real_cells_keep_the_frame_and_its_errors_alone_then_stitched_and_after_a_restart(divided):
    world, parent = divided
    site, (frame,) = Celled(world, parent, 300.0, (2, 1), 500.0, world.ties), parent.frames
    size_m = np.median(score(world, *published(parent))[2])

    def check():
        found = site.published()
        _, missed, sizes_m = score(world, *found)
        assert {(each.name, each.origin_lat_lon) for each in found[3]} == {(frame.name, frame.origin_lat_lon)}
        assert len(missed) == len(published(parent)[0])
        assert missed.mean() <= 0.05
        assert 0.85 * size_m < np.median(sizes_m) < 1.25 * size_m
        assert np.quantile(site.disagreements_m(), 0.95) < 3

    for cell in site.cells.values():
        seed = cell.last
        cell.until(400)
        assert cell.last is not seed
    check()
    site.until(500)
    check()
    site.cells[1].restart()
    site.until(600)
    check()
