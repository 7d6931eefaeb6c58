"""Backups in a folder and in a real S3 server: resumed, pruned, mended, restored, and made on schedule."""

import errno
import io
import itertools
import json
import multiprocessing
import os
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from botocore.awsrequest import AWSResponse
from botocore.response import StreamingBody
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from bench.ports import lay_out
from soundfix.cluster.backup import stored
from soundfix.cluster.backup.places import open_place
from soundfix.cluster.files.carried import Carried
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.connectors.backup_schedule import Progress
from soundfix.model.errors import InputError
from soundfix.store.recovery.archive_files import count_reports, read_enclosure
from tests.support.cluster.fetching import add_sealed_days
from tests.support.cluster.folders import RESTORE_REAL, add_reports, invoke, refusal, soundfix
from tests.support.cluster.s3 import BUCKET, KEY_ID, SECRET, Door, serving_s3
from tests.support.cluster.sites import eventually
from tests.support.store.histories import everything
from tests.support.store.segments import fresh


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with serving_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


def schedule(folder, **table):
    text = (path := folder / SETTINGS_FILE).read_text().partition("\n[backups]")[0]
    lines = (f"{key} = {json.dumps(value, default=str)}\n" for key, value in table.items())
    path.write_text(f"{text}\n[backups]\n{''.join(lines)}")
    return open_place(load_settings(path).backups, folder)


def in_s3(s3):
    return {"to": s3.new_url(), "endpoint": s3.endpoint, "credentials_file": s3.key_file}


def manifests(place):
    return sorted(filter(stored.MANIFEST.fullmatch, place.list("")))


class Park:
    """A stopped site with three days of history, and what its schedule would do."""

    def __init__(self, folder, table, options):
        lay_out(site := folder / "site", 1)
        self.folder, self.site, self.place, self.options = folder, site, schedule(site, **table), options
        self.archive, self.ids, self.puts = add_sealed_days(site / "n1", range(3)), [], []
        self.most_puts, self._numbers, put = None, itertools.count(), self.place.put

        def counted(key, data):
            if len(self.puts) == self.most_puts:
                raise ConnectionError
            self.puts.append(key)
            put(key, data)

        self.place.put, self.spoil = counted, put

    def back_up(self, keep=9, site=None, again=False):
        self.ids += [] if again else [f"{next(self._numbers):08x}"]
        self.puts.clear()
        staged = self.folder / self.ids[-1]
        key = stored.store_backup(self.place, site or self.site, "n1", staged, self.ids[-1])
        self.ids = stored.prune(self.place, key, self.ids, keep)
        return key

    def restore(self, key="", run=soundfix):
        self.new = self.folder / f"new{next(self._numbers)}"
        return run(*RESTORE_REAL, f"{self.place.url}/{key}", "--dir", self.new, *self.options)

    def assert_restores_whole(self, key=""):
        self.restore(key)
        with fresh(self.archive) as old, fresh(self.new / "n1" / ARCHIVE_FILE) as new:
            assert everything(new) == everything(old)
        assert not (self.new / "fetched-backup").exists()

    def files(self, key):
        history = key.partition("/")[0]
        files = stored._read(self.place, key).files
        return {name: [f"{history}/{each}" for each in pieces] for name, pieces in files.items()}


@pytest.fixture(params=["folder", "s3"])
def park(request, tmp_path, monkeypatch):
    monkeypatch.setattr(stored, "PIECE_BYTES", 20_000)
    if request.param == "folder":
        (tmp_path / "disk").mkdir()
        return Park(tmp_path, {"to": tmp_path / "disk"}, [])
    s3 = request.getfixturevalue("s3")
    return Park(tmp_path, in_s3(s3), s3.options)


def metric(site, node, name):
    families = text_string_to_metric_families(site.call(node, "/metrics", "viewer").decode())
    assert name in (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    return next(each.samples[0].value for each in families if each.name == name)


# These two come first, so that the nodes start during the 20 s for which a new server is slow.
def test_another_node_finishes_the_backup_of_one_that_is_killed_while_it_uploads(s3, site, tmp_path):
    lay_out(site.folder, 3)
    (site.folder / "ballast.pem").write_bytes(os.urandom(2 * stored.PIECE_BYTES))
    with (site.folder / SETTINGS_FILE).open(
        "a"
    ) as file:  # The backup carries that file, and so takes a while.
        file.write('[[mqtt]]\nname = "x"\nserver = "chirpstack"\ntls = false\nhost = "127.0.0.1"\n')
        file.write(f'port = {s3.dead_endpoint.rpartition(":")[2]}\nca = "ballast.pem"\n')
    place = schedule(site.folder, **in_s3(s3), max_mbit_s=6)
    site.up()
    eventually(lambda: place.list(""))
    (uploader,) = (each for each in site.nodes if (site.folder / each["name"] / "backup-upload").exists())
    assert 19 in [each.nice() for each in psutil.Process(uploader["pid"]).children(recursive=True)]
    site.kill(uploader)
    assert not manifests(place)
    eventually(lambda: manifests(place))
    soundfix("restore", "--trial", place.url, "--dir", tmp_path / "new", *s3.options)


def test_a_store_that_is_down_is_a_problem_until_the_site_has_stored_a_backup_again(
    s3, site, tmp_path, capfd, request
):
    lay_out(site.folder, 1)
    door = Door(s3)
    request.addfinalizer(door.close)
    place = schedule(site.folder, **in_s3(s3) | {"endpoint": door.url}, every_hours=3 / 3600, keep=1)
    site.up()
    (node,) = site.nodes
    (first,) = eventually(lambda: manifests(place))[:1]
    door.go_down()
    site.report(node)
    eventually(lambda: b"backup failed on n1" in site.call(node, "/v1/problems", "viewer"))
    assert metric(site, node, "soundfix_backup_failing")
    status = invoke("status", "--dir", site.folder)
    assert status.exit_code == 3 and "is not reached" in status.output
    door.is_down = False
    site.report(node)
    reported_s = time.time()

    def is_replaced():
        keys, taken = manifests(place), time.strftime("%Y-%m-%dT%H-%M-%SZ", time.gmtime(reported_s + 1))
        return len(keys) == 1 and keys != [first] and keys[0].partition("/")[2] > taken

    eventually(is_replaced)
    eventually(lambda: not metric(site, node, "soundfix_backup_failing"))
    assert not metric(site, node, "soundfix_backup_overdue")
    assert "backup" not in site.call(node, "/v1/problems", "viewer").decode()
    site.down()
    soundfix("restore", "--trial", place.url, "--dir", tmp_path / "new", *s3.options)
    assert count_reports(tmp_path / "new" / "n1" / ARCHIVE_FILE) == 2
    logged = capfd.readouterr().err + "".join(each.read_text() for each in site.folder.rglob("*.log"))
    assert "The scheduled backup failed" in logged and KEY_ID not in logged and SECRET not in logged


def test_an_upload_that_is_cut_off_is_no_backup_and_goes_on_where_it_was(park):
    park.most_puts, sent = 3, []
    for again in itertools.chain([False], itertools.repeat(True, 50)):
        try:
            park.back_up(again=again)
            break
        except ConnectionError:
            assert "has no whole backup" in park.restore(run=refusal)
        finally:
            sent += park.puts
    assert len(sent) > 6 and sorted(sent) == sorted(park.place.list(""))
    park.assert_restores_whole()


def test_a_restore_that_is_cut_off_after_every_piece_fetches_each_once(disk, tmp_path):
    files = disk.files(key := disk.back_up())
    pieces, get = [each for file in files.values() for each in file], disk.place.get
    fetched, tries = [], []
    assert max(map(len, files.values())) > 1

    def get_one(wanted):
        if wanted != key:
            if len(fetched) == len(tries):
                raise ConnectionError
            fetched.append(wanted)
        return get(wanted)

    disk.place.get = get_one
    for _ in pieces[1:]:
        tries.append(None)
        with pytest.raises(ConnectionError):
            stored.fetch_backup(disk.place, None, tmp_path / "fetched")
    tries.append(None)
    _, backup = stored.fetch_backup(disk.place, None, tmp_path / "fetched")
    assert fetched == pieces and backup.read_bytes() == b"".join(map(get, files[ARCHIVE_FILE]))


def test_a_capped_upload_and_a_download_are_tried_again_after_a_passing_fault(s3, tmp_path):
    lay_out(tmp_path, 1)
    place, faults = schedule(tmp_path, **in_s3(s3), max_mbit_s=100), ["get", "put"]

    def refuse(request, **_):
        if "put" in faults:
            faults.pop()
            request.body.read(1000)
            return AWSResponse(request.url, 503, {}, SimpleNamespace(stream=lambda: [b""]))
        return None

    def break_off(parsed, **_):
        if faults and faults.pop():
            parsed["Body"] = StreamingBody(io.BytesIO(parsed["Body"].read()[:10]), parsed["ContentLength"])

    place._client.meta.events.register("before-send.s3.PutObject", refuse)
    place._client.meta.events.register("after-call.s3.GetObject", break_off)
    place.put("piece", data := os.urandom(50_000))
    assert place.get("piece") == place.read_back("piece") == data and not faults


def test_a_store_whose_listings_have_no_etags_takes_backups(s3, tmp_path):
    def drop_etags(parsed, **_):
        for each in parsed.get("Contents", ()):
            del each["ETag"]

    park = Park(tmp_path, in_s3(s3), s3.options)
    park.place._client.meta.events.register("after-call.s3.ListObjectsV2", drop_etags)
    park.back_up()
    key = park.back_up()
    assert {*park.puts} <= {key, *park.files(key)[ARCHIVE_FILE]}
    park.assert_restores_whole()


def test_a_bucket_with_versions_is_rid_of_the_backups_that_are_not_kept(s3, tmp_path):
    s3.client.create_bucket(Bucket=(bucket := f"{BUCKET}-with-versions"))
    s3.client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    park = Park(tmp_path, in_s3(s3) | {"to": f"s3://{bucket}"}, s3.options)
    for _ in range(3):
        add_reports(park.site / "n1", 1)
        park.back_up(keep=1)
    held = s3.client.list_object_versions(Bucket=bucket)
    assert sorted(each["Key"] for each in held["Versions"]) == sorted(park.place.list(""))
    assert len(manifests(park.place)) == 1
    park.assert_restores_whole()


def test_a_resumed_upload_does_not_trust_a_piece_that_was_damaged_meanwhile(park):
    park.most_puts = 2
    with pytest.raises(ConnectionError):
        park.back_up()
    park.spoil(piece := park.puts[0], park.place.get(piece)[::-1])
    park.most_puts = None
    park.back_up(again=True)
    park.assert_restores_whole()


def test_only_new_segments_are_sent_and_the_kept_backups_outlive_those_that_brought_them(park):
    first = park.files(park.back_up(keep=2))
    keys = []
    for day in (3, 4, 5):
        add_sealed_days(park.site / "n1", [day])
        keys.append(park.back_up(keep=2))
        assert not {*park.puts} & {each for pieces in first.values() for each in pieces}
    needed = {each for key in keys[1:] for pieces in park.files(key).values() for each in pieces}
    assert park.place.list("").keys() == {*keys[1:], *needed}
    assert "Restored 6000 reports" in park.restore(keys[1])
    park.assert_restores_whole()


def test_nothing_is_deleted_that_the_schedule_did_not_make(park, monkeypatch):
    monkeypatch.setattr(stored, "_ABANDONED_S", -60.0)
    by_hand = park.back_up()
    history, park.ids = by_hand.partition("/")[0], []
    others = {"notes.txt", f"{history}/notes.txt", f"{history}/pieces/notes.txt"}
    for key in (*others, abandoned := f"{history}/pieces/{'0' * 64}"):
        park.spoil(key, b"mine")
    for _ in range(2):
        add_reports(park.site / "n1", 1)
        newest = park.back_up(keep=1)
    assert {*manifests(park.place)} == {by_hand, newest}
    assert others < park.place.list("").keys() and abandoned not in park.place.list("")
    assert "Restored 3600 reports" in park.restore(by_hand)


def test_backups_on_a_disk_that_was_away_are_still_pruned(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    park = Park(tmp_path, {"to": disk}, [])
    park.back_up(keep=1)
    disk.rename(away := tmp_path / "away")
    disk.mkdir()
    park.back_up(keep=1)
    shutil.rmtree(disk)
    away.rename(disk)
    add_reports(park.site / "n1", 1)
    assert [park.back_up(keep=1)] == manifests(park.place)


def test_a_full_place_takes_backups_again_once_fewer_are_kept(park, monkeypatch):
    for _ in range(3):
        add_reports(park.site / "n1", 1)
        park.back_up()
    room, kept = len(park.place.list("")), manifests(park.place)

    def put(key, data):
        if len(park.place.list("")) >= room:
            raise OSError(errno.ENOSPC, "full")
        park.spoil(key, data)

    def try_keeping(keep):
        backups, (ours, theirs) = load_settings(park.site / SETTINGS_FILE).backups, multiprocessing.Pipe()
        folder, ids = park.folder / "upload", [*park.ids, "ffffffff"]
        stored.store_and_prune(theirs, replace(backups, keep=keep), park.site, "n1", folder, ids)
        return ours.recv()[2]

    park.place.put = put
    monkeypatch.setattr(stored, "open_place", lambda *_: park.place)
    monkeypatch.setattr(stored, "use_spare_time", lambda: None)
    add_reports(park.site / "n1", 1)
    assert "full" in try_keeping(3) and "full" in try_keeping(3) and manifests(park.place) == kept
    assert not try_keeping(1)
    park.assert_restores_whole()


def test_a_damaged_backup_that_would_stop_pruning_for_ever_is_named(park):
    by_hand, park.ids = park.back_up(), []
    park.spoil(by_hand, b"decayed")
    with pytest.raises(OSError, match=f"{by_hand} is damaged"):
        park.back_up()


def test_a_site_and_its_restored_self_keep_their_own_backups_in_one_place(park):
    original = park.back_up(keep=1)
    park.restore()
    lay_out(twin := park.folder / "twin", 1)
    shutil.copytree(park.new / "n1", twin / "n1")
    for _ in range(2):  # It has even inherited the ids.
        add_reports(twin / "n1", 1)
        restored = park.back_up(keep=1, site=twin)
    assert {*manifests(park.place)} == {original, restored}
    choice = park.restore(run=refusal)
    assert "Name one" in choice and original in choice and restored in choice
    park.assert_restores_whole(original)


@pytest.mark.parametrize("fate", ["damaged", "deleted"])
def test_a_bad_piece_is_refused_and_the_next_backup_mends_it(park, fate):
    piece = next(iter(park.files(first := park.back_up()).values()))[0]
    if fate == "damaged":
        park.spoil(piece, park.place.get(piece)[::-1])
    else:
        park.place.delete(piece)
    assert f"{piece} is missing or damaged" in park.restore(run=refusal)
    assert not (park.new / "n1").exists()
    park.back_up()
    park.assert_restores_whole(first)


def flip_a_bit(path):
    """As decay does, which changes neither a file's size nor its time."""
    stat, data = path.stat(), bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.setattr(stored, "PIECE_BYTES", 20_000)
    (tmp_path / "disk").mkdir()
    return Park(tmp_path, {"to": tmp_path / "disk"}, [])


def read_back(park, key, after=""):
    return stored.read_back(park.place, key, park.site, "n1", park.folder / park.ids[-1], after)


def test_a_shared_piece_that_has_decayed_is_mended_for_every_backup_and_is_a_problem(site, tmp_path):
    (store := tmp_path / "disk").mkdir()
    park = Park(tmp_path, {"to": store}, [])
    piece = next(iter(park.files(first := park.back_up()).values()))[0]
    flip_a_bit(store / piece)
    assert "is missing or damaged" in park.restore(first, refusal)
    schedule(site.folder, to=store)
    site.up()
    eventually(lambda: b"1 could not be read back" in site.call(site.nodes[0], "/v1/problems", "viewer"))
    assert metric(site, site.nodes[0], "soundfix_backup_failing") and len(manifests(park.place)) == 2
    for key in manifests(park.place):
        assert "Restored 3600 reports" in park.restore(key)


def test_a_history_too_long_to_read_back_at_once_is_read_in_turns(park, monkeypatch):
    monkeypatch.setattr(park.place, "read_back_bytes", 1)
    key = park.back_up()
    pieces = {each for file in park.files(key).values() for each in file}
    for piece in pieces:
        park.spoil(piece, b"decayed")
    last = "pieces/8"
    for _ in pieces:
        last, fault, _ = read_back(park, key, last)
        assert "1 could not be read back" in fault
    assert not read_back(park, key, last).fault
    park.assert_restores_whole()


def test_a_place_that_does_not_keep_what_it_is_sent_is_named(disk):
    disk.place.put = lambda key, data: disk.spoil(key, data if key.endswith(".backup") else data[:-1])
    assert "is damaged, though it was sent again" in read_back(disk, disk.back_up()).fault


def test_a_backup_that_is_shown_to_be_damaged_fails_and_does_not_displace_a_sound_one(disk, monkeypatch):
    def run_schedule(last_read):
        sent = []
        backups = replace(load_settings(disk.site / SETTINGS_FILE).backups, keep=1)
        task = backups, disk.site, "n1", disk.folder / "upload", [*disk.ids, "f" * 8], last_read
        stored.store_and_prune(SimpleNamespace(send=sent.append), *task)
        return sent[0]

    monkeypatch.setattr(stored, "use_spare_time", lambda: None)
    monkeypatch.setattr(stored, "open_place", lambda *_: disk.place)
    sound, last_read = disk.back_up(), ""
    add_reports(disk.site / "n1", 1)
    disk.place.put = lambda key, data: disk.spoil(key, data if key.endswith(".backup") else data[:-1])
    for _ in range(2):
        outcome = run_schedule(last_read)
        assert (outcome.address, manifests(disk.place)) == (None, [sound]) and "not sound" in outcome.cause
        last_read = outcome.read_back.last
        disk.place.read_back_bytes = 1  # The second try must come to the bad piece at once.
    assert "Restored 3600 reports" in disk.restore()
    del disk.place.read_back_bytes
    disk.place.put = disk.spoil
    assert run_schedule(last_read).address and sound not in manifests(disk.place)
    disk.assert_restores_whole()


def test_any_replicas_own_key_opens_a_backup_though_its_maker_has_no_file_of_that_replica(site, tmp_path):
    lay_out(site.folder, 3)
    (store := tmp_path / "disk").mkdir()
    place = schedule(site.folder, to=store, every_hours=1 / 3600, keep=99)
    site.up()
    site.call(site.nodes[0], "/v1/evidence-key", "admin")
    (kept := tmp_path / "kept").mkdir()
    for name in ("n1", "n2", "n3"):  # The nodes have read these. Only the log can now tell of them.
        (site.folder / "keys" / f"{name}.pem").unlink()

    def opens_with(name):
        shutil.rmtree(new := tmp_path / "new", ignore_errors=True)
        shutil.copy(site.folder / "keys" / f"{name}.key", kept / "own.key")
        return not invoke("restore", "--trial", place.url, "--dir", new, "--keys", kept).exit_code

    eventually(lambda: all(map(opens_with, ("n1", "n2", "n3"))))


def forbid(monkeypatch, folder):
    """Root may read any folder, whatever its mode."""
    scandir = os.scandir

    def checked(path):
        if str(path) == str(folder):
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        return scandir(path)

    monkeypatch.setattr(os, "scandir", checked)


@pytest.mark.parametrize("has_another", [False, True])
def test_a_history_that_may_not_be_read_is_an_error_and_not_an_absence(disk, monkeypatch, has_another):
    history, _, name = disk.back_up().partition("/")
    (store := disk.folder / "disk").joinpath("lost+found").mkdir()
    forbid(monkeypatch, store / "lost+found")
    disk.assert_restores_whole()
    if has_another:
        shutil.copytree(store / history, store / "1-1")
    forbid(monkeypatch, store / history)
    assert f"cannot read {store / history} (Permission denied)" in disk.restore(run=refusal)
    if has_another:
        disk.assert_restores_whole(f"1-1/{name}")


def test_a_trial_stores_nothing_beside_the_real_sites_backups(disk, site, capfd):
    key, site.folder = disk.back_up(), disk.folder / "trial"
    lay_out(site.folder, 1)
    schedule(site.folder, to=disk.place.url)
    soundfix("restore", "--trial", disk.place.url, "--dir", site.folder)
    with pytest.raises(InputError, match="this is a trial"):
        disk.back_up(site=site.folder)
    site.up()
    said = []

    def has_declined():
        said.extend([capfd.readouterr().err, *(each.read_text() for each in site.folder.rglob("*.log"))])
        return "makes no scheduled backups" in "".join(said)

    eventually(has_declined)
    assert manifests(disk.place) == [key] and b"backup/" not in site.call(
        site.nodes[0], "/v1/problems", "viewer"
    )
    soundfix("backup", file := disk.folder / "drill", "--dir", site.folder)
    assert "is of a TRIAL" in soundfix(*RESTORE_REAL, file, "--dir", disk.folder / "kept")


def test_a_damaged_manifest_is_refused_and_does_not_count_as_a_kept_backup(park):
    keys = []
    for _ in range(3):
        add_reports(park.site / "n1", 1)
        keys.append(park.back_up(keep=2))
        if len(keys) == 2:
            park.spoil(keys[1], park.place.get(keys[1])[:-1])
            assert "is not a sound backup" in (said := park.restore(run=refusal)) and keys[0] in said
    assert "Restored 3601 reports" in park.restore(keys[0])


def test_the_commands_use_the_sites_store_and_no_backup_or_message_has_its_key(s3, tmp_path):
    park = Park(tmp_path, in_s3(s3), s3.options)
    assert "3600 reports" in soundfix("backup", park.place.url, "--dir", park.site)
    carried = read_enclosure(stored.fetch_backup(park.place, None, tmp_path / "fetched")[1], Carried)
    assert carried.table["backups"]["to"] == park.place.url
    assert KEY_ID not in repr(carried) and SECRET not in repr(carried)
    assert "Scheduled backups FAIL until it is in" in park.restore()
    assert park.place.url in (park.new / SETTINGS_FILE).read_text()
    soundfix("restore", "--trial", park.place.url, "--dir", trial := tmp_path / "trial", *s3.options)
    assert "backups" not in (trial / SETTINGS_FILE).read_text()
    for url, endpoint, key, cause in (
        (park.place.url, s3.endpoint, f"{KEY_ID}:not-{SECRET}", "answers SignatureDoesNotMatch"),
        (park.place.url, s3.endpoint, f"{KEY_ID}-2:{SECRET}", "answers InvalidAccessKeyId"),
        (park.place.url, s3.endpoint, f"{KEY_ID}\n{SECRET}", "must have one line"),
        (park.place.url, s3.dead_endpoint, f"{KEY_ID}:{SECRET}", "is not reached"),
        (f"s3://{KEY_ID}:{SECRET}@park", s3.endpoint, f"{KEY_ID}:{SECRET}", "s3://BUCKET/PREFIX"),
    ):
        (key_file := tmp_path / "key").write_text(key)
        said = refusal("backup", url, "--dir", park.site, "--endpoint", endpoint, "--credentials", key_file)
        assert cause in said and KEY_ID not in said and SECRET not in said
    elsewhere = "--endpoint", s3.dead_endpoint
    assert "needs --credentials" in refusal("backup", park.place.url, "--dir", park.site, *elsewhere)


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({"to": "sftp://127.0.0.1/backups"}, "go to a folder, or to s3://"),
        ({"to": "s3://park"}, "needs `credentials_file`"),
        ({"to": ".", "credentials_file": "key"}, "only for s3://"),
        ({"to": ".", "keep": 0}, "backups.keep"),
        ({"to": "unmounted"}, "there is no folder"),
    ],
)
def test_a_wrong_place_is_refused(tmp_path, table, cause):
    lay_out(tmp_path, 1)
    with pytest.raises(InputError, match=cause):
        schedule(tmp_path, **table)


def test_a_backup_that_neither_fails_nor_ends_becomes_overdue():
    day_s, progress = 86_400, Progress("", "n1", every_s=86_400, since_s=1e9, begun_s=1e9)
    assert not progress.problems(1e9 + 1.4 * day_s)
    assert [*progress.problems(1e9 + 1.6 * day_s)] == ["backup/overdue"]


@pytest.mark.parametrize("field", ["newest_s", "retry_s"])
def test_a_clock_that_was_ahead_does_not_put_off_the_next_backup(field):
    progress = Progress("", "n1", every_s=86_400, since_s=1e9, **{field: 1e9 + 30})
    assert not progress.is_due(1e9) and progress.is_due(1e9 + 86_430)
    assert progress.is_due(1e9 - 365 * 86_400) and progress.is_overdue(1e9 - 365 * 86_400)
