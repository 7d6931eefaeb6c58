"""A change of kind reaches the tools as an update. Nobody is told that a real sound was false."""

from tests.support.connectors.alerts import site, until_placed, until_served
from tests.support.connectors.waking_the_right_ranger import phone

__all__ = ["phone", "site"]


def test_a_gunshot_that_proves_another_sound_is_corrected_once_and_rings_again_only_as_a_shot(site, phone):
    with site.node() as node:
        until_placed(node)
        (line,) = node.publish(node.line())
        for x_m, kind in ((500, "other"), (900, "other"), (900, "gunshot")):
            until_served(node)
            (line,) = node.publish(node.line(x_m, revises=line, kind=kind))
        until_served(node)
    assert phone.titles == [
        "Gunshot, within 21 m",
        "UPDATE: Other (first taken for gunshot), within 21 m",
        "UPDATE: Gunshot (first taken for other), within 21 m",
    ]


def test_a_webhook_has_each_change_and_nothing_of_a_sound_that_was_corrected_before_it_was_sent(site):
    with site.node() as node:
        until_placed(node)
        (line,) = node.publish(node.line(kind="other"))
        for kind in ("gunshot", "other"):
            until_served(node)
            (line,) = node.publish(node.line(revises=line, kind=kind))
        (weak,) = node.publish(node.line(may_be="noise"))
        node.publish(node.line(revises=weak, kind="other"))
        until_served(node)
    assert [(each["type"], each["data"]["kind"]) for each in site.first.all] == [
        ("incident.opened", "gunshot"),
        ("incident.updated", "other"),
    ]
