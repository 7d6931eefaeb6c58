import asyncio

import pytest

from soundfix.cluster.files.settings import LogSettings
from soundfix.cluster.quorum.trimming import Trimmer
from soundfix.cluster.tasks import running

SETTINGS = LogSettings(keep_s=60, hold_s=600)


def test_a_record_stays_until_a_majority_has_archived_it_for_a_while():
    trimmer = Trimmer(SETTINGS)
    assert trimmer.trim_through(0, [90, 70, 0], 70) == 0
    assert trimmer.trim_through(59, [190, 170, 0], 170) == 0
    assert trimmer.trim_through(60, [190, 170, 0], 170) == 70


def test_five_replicas_need_three_archives():
    trimmer = Trimmer(SETTINGS)
    assert [trimmer.trim_through(time_s, [50, 40, 30, 0, 0], 30) for time_s in (0, 60)] == [0, 30]


def test_a_mark_dies_with_its_disk():
    trimmer = Trimmer(SETTINGS)
    trimmer.trim_through(0, [100, 100, 5], 5)
    assert trimmer.trim_through(1000, [100, 0, 5], 100) == 5


def test_a_live_node_that_is_behind_holds_the_log_but_not_for_ever():
    trimmer = Trimmer(SETTINGS)
    through = {time_s: trimmer.trim_through(time_s, [time_s, time_s, 3], 3) for time_s in range(0, 2000, 10)}
    assert through[600] == 3
    assert through[1990] == 1390
    assert len(trimmer._history) <= 62


def test_the_log_waits_for_a_node_that_takes_an_hour_to_copy_a_years_archive():
    trimmer = Trimmer(SETTINGS)
    for time_s in range(0, 3600, 10):
        assert trimmer.trim_through(time_s, [time_s, time_s, 0], 3, archive_bytes=50 * 10**9) <= 3


@pytest.mark.parametrize(("is_held", "kept_s"), [(False, 20), (True, 110)])
def test_a_log_of_ten_megabytes_a_second_is_bounded_in_bytes(is_held, kept_s):
    trimmer = Trimmer(SETTINGS)
    for time_s in range(0, 1000, 10):
        through = trimmer.trim_through(
            time_s, [time_s, time_s, 3], 3 if is_held else time_s, 0, time_s * 10**7
        )
    assert through == time_s - kept_s
    assert trimmer.trim_through(1000, [1000, 3, 3], 3, 0, 10**12) == 3, (
        "a majority must still have archived it"
    )


@pytest.mark.parametrize(("away", "safe"), [((), 30), (("n3",), 0)])
def test_archives_with_damaged_old_blocks_let_go_of_what_every_node_has(check, monkeypatch, away, safe):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await cluster.kill(*away)
        for backing, synced in zip(cluster.backings.values(), (50, 40, 30), strict=False):
            backing.seats = list
            backing._folder.note_refill(synced)
            backing._folder.damage = "a block fails its checksum"
        seen = asyncio.Queue()

        async def note(_, through):
            seen.put_nowait(through)

        monkeypatch.setattr(Trimmer, "trim_through", lambda _, now_s, archived, *rest: archived)
        monkeypatch.setattr("soundfix.cluster.quorum.backing._trim", note)
        async with running(cluster.backings["n1"]._keep_trimming(None)):
            while (archived := await seen.get()) != [safe] * 3:
                assert max(archived) <= safe

    check(test)
