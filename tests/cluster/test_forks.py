"""Once disks are lost, a node may have records that the replicas lack."""

import contextlib
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from soundfix.cluster import recovery
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import certify
from soundfix.cluster.files.last_requests import last_requests_files, read_last_requests
from soundfix.cluster.files.log_end import LogEnd, load_log_end
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import SETTINGS_FILE
from soundfix.cluster.quorum import etcd_remains
from soundfix.cluster.quorum.backing import open_backing
from soundfix.model.errors import InputError
from soundfix.store.recovery.archive_files import read_state
from soundfix.store.schema.records import encode_entry, encode_record
from tests.support.cluster.folders import (
    add_reports,
    history_of,
    invoke,
    put_token,
    reports_for,
    set_tokens,
    writing,
)
from tests.support.cluster.logs import DEADLINE_S, read, until_waiting, write
from tests.support.cluster.lost_replicas import go_on_without
from tests.support.cluster.members import with_new_ports
from tests.support.cluster.sites import eventually
from tests.support.store.ledgers import report


def add_worker(cluster, ports, archived):
    first = cluster.settings.nodes[0]
    worker = replace(
        with_new_ports(first, ports), name="w", port=4, dir=first.dir.with_name("w"), replica=False
    )
    cluster.settings = replace(cluster.settings, nodes=[*cluster.settings.nodes, worker])
    certify(cluster.settings.keys, cluster.settings.nodes)
    worker.dir.mkdir()
    return open_backing(cluster.settings, worker, NodeFolder(worker.dir, archived))


@pytest.mark.parametrize("past_the_log", [0, 1])
def test_the_waiting_replicas_name_a_worker_if_it_has_more_than_their_best_log(check, ports, past_the_log):
    async def test(cluster):
        await write(cluster, "n1", b"before")
        await cluster.kill(*cluster.names)
        for name in ("n2", "n3"):
            shutil.rmtree(cluster.folder(name))
        logged = etcd_remains.read_remains(cluster.folder("n1"), 0).position
        async with add_worker(cluster, ports, logged + past_the_log):
            await cluster.start("n1", archived=1)
            await cluster.start("n2", "n3")
            await until_waiting(cluster, "n2", "recover --from-archive n1")
            if past_the_log:  # A round in which the worker is slow to answer names none.
                await until_waiting(cluster, "n2", "backup FILE --name w --incomplete")
            named = "backup FILE --name w --incomplete" in cluster.backings["n2"].waiting_for
            assert named == bool(past_the_log)

    check(test)


def test_empty_replicas_found_no_site_beside_a_worker_that_has_a_history(check, ports):
    async def test(cluster):
        await cluster.kill(*cluster.names)
        for name in cluster.names:
            shutil.rmtree(cluster.folder(name))
        async with add_worker(cluster, ports, 50):
            await cluster.start(*cluster.names)
            for name in cluster.names:
                await until_waiting(cluster, name, "backup FILE --name w --incomplete")
        await until_waiting(cluster, "n1", "w may have taken a place")
        assert not any(each._voter.member.running for each in cluster.backings.values())
        await go_on_without(cluster, "w")
        await cluster.voting(*cluster.names)

    check(test)


def test_a_worker_that_empty_replicas_could_not_ask_does_not_follow_their_new_log(check, ports):
    async def test(cluster):
        unaware = cluster.settings
        async with add_worker(cluster, ports, 0) as worker:
            cluster.settings = unaware
            last = max(await write(cluster, "n1", b"old"))
            await read(log := await worker.log(), 0, last)
            await cluster.kill(*cluster.names)
            for name in cluster.names:
                shutil.rmtree(cluster.folder(name))
            await cluster.start(*cluster.names)
            await write(cluster, "n1", b"new", 10 * last)
            with contextlib.suppress(InputError):
                assert not await read(log, last, last + 1)

    check(test)


def test_a_node_that_stayed_up_does_not_follow_a_log_that_went_on_from_old_disks(check, ports):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await write(cluster, "n1", b"shared")
        await cluster.kill(*cluster.names)
        copies = {
            each: shutil.copytree(each, each.with_suffix(".old"))
            for each in map(cluster.folder, cluster.names)
        }
        await cluster.start(*cluster.names)
        async with add_worker(cluster, ports, 0) as worker:
            last = max(await write(cluster, "n1", b"lost"))
            async with contextlib.aclosing((await worker.log()).follow(0)) as batches:
                while (await anext(batches))[-1][0] < last:
                    pass
                await cluster.kill(*cluster.names)
                for folder, copy in copies.items():
                    shutil.rmtree(folder)
                    copy.rename(folder)
                await cluster.start(*cluster.names)
                await write(cluster, "n1", b"instead", 10 * last)
                with pytest.raises(InputError, match="gone on without"):
                    async for batch in batches:
                        assert not batch[-1][1].startswith(b"instead")

    check(test)


OWN_RECORDS = {
    "nothing": lambda store: None,
    "a report": lambda store: store.submit([report("own")]),
    "a line": lambda store: store.publish({"x": 1.0}),
    "a token": lambda store: store.apply(put_token(store, "own", "viewer")),
    "a revocation": lambda store: store.apply(put_token(store, "shared")),
}


@pytest.mark.parametrize("own", OWN_RECORDS)
def test_a_copy_does_not_replace_an_archive_that_has_records_which_it_lacks(tmp_path, own):
    add_reports(away := tmp_path / "away", 3)
    set_tokens(away, {"shared": "device"})
    shutil.copytree(away, other := tmp_path / "other")
    with writing(away) as store:
        OWN_RECORDS[own](store)
    with writing(other) as store:
        store.apply(reports_for(store, 5))
        store.publish({}, {})
    (folder := NodeFolder(away)).inspect_archive()
    before = read_state(folder.archive)
    if own == "nothing":
        folder.take_copy(other / ARCHIVE_FILE)
        assert read_state(folder.archive).next_report_id == 8
    else:
        with pytest.raises(InputError, match="gone on without"):
            folder.take_copy(other / ARCHIVE_FILE)
        assert read_state(folder.archive) == before


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_copy_does_not_replace_the_end_of_a_log_that_it_lacks(tmp_path, is_shared):
    add_reports(away := tmp_path / "away", 3)
    shutil.copytree(away, other := tmp_path / "other")
    with writing(away) as store:
        record = store.record_of([report("own")])
        LogEnd([(store.state.position + 1, encode_entry([encode_record(record)]))]).save(away)
    with writing(other) as store:
        store.apply(record if is_shared else reports_for(store, 1))
        store.apply(reports_for(store, 5))
    (folder := NodeFolder(away)).inspect_archive()
    with contextlib.nullcontext() if is_shared else pytest.raises(InputError, match="gone on without"):
        folder.take_copy(other / ARCHIVE_FILE)
    assert history_of(away).state.next_report_id == (9 if is_shared else 4)
    assert (load_log_end(away) is None) == is_shared


def test_a_copy_does_not_discard_a_last_entry_that_may_have_been_acknowledged(tmp_path):
    add_reports(away := tmp_path / "away", 3)
    shutil.copytree(away, other := tmp_path / "other")
    with writing(away) as store:
        entry = encode_entry([encode_record(store.record_of([report("own")]))])
        LogEnd(doubtful=[(store.state.position + 1, entry)]).save(away)
    add_reports(other, 5)
    (folder := NodeFolder(away)).inspect_archive()
    with contextlib.suppress(InputError):
        folder.take_copy(other / ARCHIVE_FILE)
    (kept,) = last_requests_files(away)
    assert [each.array for each in read_last_requests(kept).reports] == ["own"]


def test_a_returning_node_keeps_what_only_its_log_had(check):
    """The site goes on from old disks, and trims its log before the node with the only newer one returns."""

    async def test(cluster):
        archived = max(await write(cluster, "n1", b"shared"))
        await cluster.kill(*cluster.names)
        copies = [
            shutil.copytree(cluster.folder(name), cluster.folder(name).with_suffix(".old")) for name in others
        ]
        await cluster.start(*cluster.names)
        only_here = await write(cluster, "n1", b"lost")
        await write(cluster, "n1", b"shows those to be committed")
        await cluster.kill(*cluster.names)
        for name, copy in zip(others, copies, strict=True):
            shutil.rmtree(cluster.folder(name))
            copy.rename(cluster.folder(name))
        await cluster.start(*others)
        await recovery.go_on_without(cluster.settings, ["n1"], accept_loss=True)
        [log] = await cluster.voting("n2")
        await log.trim(max(await write(cluster, "n2", b"instead", 200)))
        await cluster.start("n1", archived=archived)
        await cluster.voting("n1")
        assert only_here.items() <= set(load_log_end(cluster.folder("n1")).committed)

    others = ["n2", "n3"]
    check(test)


def test_a_node_does_not_rejoin_with_records_that_the_site_has_gone_on_without(site, tmp_path):
    def position(node):
        return read_state(site.folder / node["name"] / ARCHIVE_FILE).position

    def kill_all():
        for node in site.nodes:
            site.kill(node)

    site.up("--nodes", "3")
    away, *others = site.nodes
    site.report(away)
    kill_all()
    for node in others:
        shutil.copytree(site.folder / node["name"], tmp_path / node["name"])
    site.restart(*site.nodes)
    site.report(away)
    eventually(lambda: read_state(site.folder / away["name"] / ARCHIVE_FILE).next_report_id == 2)
    kill_all()
    for node in others:
        shutil.rmtree(site.folder / node["name"])
        shutil.move(tmp_path / node["name"], site.folder)
        site.start(node["command"])
    without = ("recover", "--settings", site.folder / SETTINGS_FILE, "--without", away["name"])
    eventually(lambda: invoke(*without, "--accept-loss").exit_code == 0)
    while position(others[0]) <= position(away):
        site.report(others[0])
    back = site.start(away["command"], stderr=subprocess.PIPE)
    assert b"has records that the site has gone on without" in back.communicate(timeout=DEADLINE_S)[1]
