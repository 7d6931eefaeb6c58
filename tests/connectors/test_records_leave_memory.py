"""What a tool was told stays on the disk, and is read back when an old incident changes."""

import pytest

from soundfix.connectors import courier
from soundfix.connectors.earthranger import event_id
from soundfix.connectors.outbox import Outbox
from soundfix.connectors.told import Records, page_of
from soundfix.store.schema.state import PAGE_PREFIX
from tests.support.connectors.alerts import count, site, until_corrected, until_placed, until_served  # noqa: F401
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import wait_for

TITLE = "Ada went"


@pytest.fixture
def outboxes(monkeypatch):
    made = []
    monkeypatch.setattr(courier, "PERIOD_S", 0.0)
    monkeypatch.setattr(courier, "_READ_AT_ONCE", 2)
    monkeypatch.setattr("soundfix.connectors.told._PAGE_CURSORS", 2)
    monkeypatch.setattr(courier, "Outbox", lambda *given: made.append(Outbox(*given)) or made[-1])
    return made


def until_none_is_in_memory(node, outboxes):
    until_served(node)
    wait_for(lambda: len(outboxes) >= 4 and not any(each.records for each in outboxes[-4:]))
    assert not [key for key in list(node.service._replica.ledger.settings) if key.startswith(PAGE_PREFIX)]


def test_an_old_incident_is_corrected_but_neither_doubled_nor_overwritten(site, outboxes):  # noqa: F811
    wrong, right = Axes("f1", shift_m=800), Axes("f2")
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong)
        lines = node.publish(*(shot(node, wrong) for _ in range(12)))
        until_none_is_in_memory(node, outboxes)
        edited = site.ranger.events[str(event_id(lines[0].incident))]
        site.ranger.edit(edited, "ada", title=TITLE)
        node.publish(shot(node, wrong, incident=lines[0].incident))
        until_none_is_in_memory(node, outboxes)
        assert (count(node, "first", "opened"), count(node, "first", "updated")) == (12, 1)
    outboxes.clear()
    with site.node() as node:
        node.epoch = 1
        until_none_is_in_memory(node, outboxes)
        adopt(node, right)
        until_corrected(node)
        until_none_is_in_memory(node, outboxes)
        assert (count(node, "first", "opened"), count(node, "first", "updated")) == (0, 12)
    assert [event["location"]["latitude"] for event in site.ranger.all] == [right.degrees(400 + 600j)[0]] * 12
    assert [event["title"] for event in site.ranger.all].count(TITLE) == 1


def test_a_new_leader_reads_only_the_pages_from_the_oldest_with_something_pending(
    site,  # noqa: F811
    outboxes,
    monkeypatch,
):
    with site.node() as node:
        until_placed(node)
        lines = node.publish(*(node.line() for _ in range(12)))
        until_none_is_in_memory(node, outboxes)
        site.first.status = 503
        node.publish(node.line(revises=lines[8], status="retracted"))
        wait_for(lambda: count(node, "first", "failed"))
        until_served(node, but=["first"])
    site.first.status, read, add_page = None, [], Records.add_page
    monkeypatch.setattr(Records, "add_page", lambda *given: read.append(given[1]) or add_page(*given))
    with site.node() as node:
        wait_for(lambda: count(node, "first", "retracted"))
    assert min(read) == page_of(lines[8].incident)
