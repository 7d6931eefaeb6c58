"""A restore takes the records of what tools were told back in time, but not the tools."""

import asyncio
import shutil
import time
from functools import partial

from soundfix.cluster.backup.stopped import read_history
from soundfix.cluster.backup.told_records import LATE_PREFIX, later_records, pages_of
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.giving_back import take_parcel
from soundfix.cluster.handover import Handover, precautions_of
from soundfix.store.recovery.archive_files import RESTORED_POSITION, restore_archive
from tests.support.cluster.logs import within_deadline
from tests.support.connectors.alerts import site, until_placed, until_served
from tests.support.connectors.waking_the_right_ranger import phone
from tests.support.web.scripted import Node, wait_for

__all__ = ["phone", "site"]
LOST = b"may never be corrected or retracted"


def test_a_restore_takes_back_what_tools_were_told_since_the_backup(site, phone, tmp_path_factory):
    def longitudes():
        newest = max(site.first.all, key=lambda each: int(each["data"]["revision"]))
        marker = site.tak.items[f"soundfix-{line.incident}"].find("point").get("lon")
        text = phone.messages[-1]["message"].splitlines()[1].split(", ")[1]
        return {newest["data"]["lon"], site.event["location"]["longitude"], float(marker), float(text)}

    with site.node() as node:
        until_placed(node)
        (line,) = node.publish(node.line())
        until_served(node)
    backup = shutil.copytree(site.folder, tmp_path_factory.mktemp("backup") / "site")
    with site.node() as node:
        (moved,) = node.publish(node.line(900, revises=line))
        until_served(node)
        assert LOST not in node.ask("GET", "/v1/problems").body
    assert longitudes() == {moved.lon}
    site.ranger.edit(site.event, title="Ada went")
    restored = tmp_path_factory.mktemp("restored")
    restore_archive(backup / ARCHIVE_FILE, restored / ARCHIVE_FILE, time.time())
    with Node(restored, log_base=RESTORED_POSITION, **node._connectors) as node:
        wait_for(lambda: longitudes() == {line.lon})
        assert LOST in node.ask("GET", "/v1/problems").body
    assert (site.event["title"], site.event["state"], site.event["notes"]) == ("Ada went", "active", [])


def test_a_restore_takes_the_records_of_later_alerts_from_the_history_that_survives(
    site, phone, tmp_path_factory
):
    """The webhook is added after the backup."""
    site.edit('{name = "first"', '# {name = "first"')
    with site.node() as node:
        until_placed(node)
        (kept,) = node.publish(node.line())
        until_served(node)
    backup = shutil.copytree(site.folder, tmp_path_factory.mktemp("backup") / "site") / ARCHIVE_FILE
    site.edit('# {name = "first"', '{name = "first"')
    with site.node() as node:
        until_placed(node)
        lost, ghost = node.publish(node.line(900), node.line(300))
        until_served(node)
        node.publish(node.line(revises=ghost, status="retracted"))
        until_served(node)
    source, later = read_history(backup), read_history(site.folder / ARCHIVE_FILE)
    restored, records = tmp_path_factory.mktemp("restored"), later_records(source, later, pages_of(later))
    restore_archive(backup, restored / ARCHIVE_FILE, time.time(), records.values())
    with Node(restored, log_base=RESTORED_POSITION, **node._connectors) as node:
        wait_for(lambda: "RECORD LOST: Gunshot" in phone.titles and len(site.tak.items) == 2)
        wait_for(lambda: ("incident.retracted", lost.incident) in site.first.news)
        wait_for(lambda: [event["state"] for event in site.ranger.all].count("resolved") == 2)
    assert f"soundfix-{kept.incident}" in site.tak.items
    assert [each["data"]["incident"] for each in site.first.all if each["data"].get("lost")] == [
        lost.incident
    ]
    beginnings = sorted(event["title"].split()[0] for event in site.ranger.all)
    assert beginnings == ["Gunshot,", "RECORD", "RETRACTED:"]


def test_the_records_of_a_history_that_comes_after_the_new_log_began_are_taken_once(
    site, phone, tmp_path_factory
):
    """The webhook is added in the replaced history, so the site gives it another key."""

    async def give_and_wait():
        archive = restored / ARCHIVE_FILE
        await Handover(precautions_of(later, archive)).finish(partial(take_parcel, node.service, archive))
        while await node.service.get_values(LATE_PREFIX):
            await asyncio.sleep(0.05)

    def give_records():
        asyncio.run_coroutine_threadsafe(within_deadline(give_and_wait()), node._loop).result()

    site.edit('{name = "first"', '# {name = "first"')
    with site.node() as node:
        until_placed(node)
        (kept,) = node.publish(node.line())
        until_served(node)
    backup = shutil.copytree(site.folder, tmp_path_factory.mktemp("backup") / "site") / ARCHIVE_FILE
    site.edit('# {name = "first"', '{name = "first"')
    with site.node() as node:
        until_placed(node)
        (lost,) = node.publish(node.line(900))
        until_served(node)
    later, restored = read_history(site.folder / ARCHIVE_FILE), tmp_path_factory.mktemp("restored")
    restore_archive(backup, restored / ARCHIVE_FILE, time.time())
    with Node(restored, log_base=RESTORED_POSITION, **node._connectors) as node:
        give_records()
        wait_for(lambda: "RECORD LOST: Gunshot" in phone.titles)
        wait_for(lambda: ("incident.retracted", lost.incident) in site.first.news)
        wait_for(lambda: [event["state"] for event in site.ranger.all].count("resolved") == 1)
        wait_for(lambda: f"soundfix-{lost.incident}" not in site.tak.items)
        give_records()
    assert f"soundfix-{kept.incident}" in site.tak.items
    assert phone.titles.count("RECORD LOST: Gunshot") == 1
    assert {each["data"]["incident"] for each in site.first.all if each["data"].get("lost")} == {
        lost.incident
    }
