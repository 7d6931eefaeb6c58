"""A restore keeps the records of what tools were told after the backup, from whichever disk has them."""

import contextlib

import msgspec
import pytest

from soundfix.cluster.backup.restore_peers import FolderHistories
from soundfix.cluster.files.origin import load_untried
from soundfix.connectors.told import Place
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.records import LEADER, Put
from tests.support.cluster.folders import RESTORE_REAL, history_of, soundfix, writing
from tests.support.cluster.lineage import backed_up


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_records_that_were_made_after_the_backup_outlast_its_restore(tmp_path, ports, is_elsewhere):
    site = backed_up(tmp_path, ports, 1)
    soundfix("backup", tmp_path / "early", "--dir", site.dir)
    backup = history_of(site.n1).state
    place = Place(tool="cot", address="", names=["tak"], cursor=backup.cursor + 50, epoch=backup.epoch + 3)
    with writing(site.n1) as store:
        store.claim(LEADER)
        for key, value in (("tools/key", msgspec.msgpack.encode(place)), ("told/key/7", b"records")):
            assert store.apply(Put(f"value/{key}", 0, value, store.state.seats[LEADER].term)).taken
    target = tmp_path / "new" if is_elsewhere else site.dir
    soundfix(*RESTORE_REAL, tmp_path / "early", "--dir", target, "--replace")
    if is_elsewhere:
        FolderHistories(target / "n1").merge_later(
            load_untried(target / "n1"), [FolderHistories(site.n1).tell()], [], 1
        )
    restored = history_of(target / "n1")
    with contextlib.closing(Archive(restored.path)) as archive:
        assert archive.pages("value/told/key/", [7]) == {7: b"records"}
    kept = msgspec.msgpack.decode(restored.settings["value/tools/key"].value, type=Place)
    assert (kept.cursor, kept.epoch) == (
        backup.cursor,
        restored.state.epoch if is_elsewhere else backup.epoch,
    )
