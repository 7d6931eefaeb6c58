"""A broker keeps all that it sent into a dead connection, so its full queue has no round count."""

import time
from unittest.mock import Mock

import pytest

from soundfix.connectors.mqtt_backlog import Resent
from soundfix.connectors.mqtt_breaks import Breaks
from soundfix.connectors.mqtt_link import Link
from tests.support.connectors.uplinks import frame, packet, stamped

FIRST_TRY, RESENT = 0x32, 0x3A


def published(first_byte, stamped_s):
    return packet(first_byte, b"\x00\x02up\x00\x01" + stamped(frame(1), stamped_s).encode())


@pytest.mark.parametrize(
    ("num_resent", "num_queued", "silent_s", "is_loss"),
    [(1300, 0, 600, True), (1300, 0, 0, False), (1300, 400, 600, False), (30, 0, 600, False)],
    ids=["full", "never noticed", "had room", "few"],
)
def test_a_queue_was_full_if_only_what_was_sent_in_vain_is_kept(num_resent, num_queued, silent_s, is_loss):
    link, breaks, last_s = Link(lambda _: None, None), Breaks(None), time.time() - silent_s
    link.connection_made(Mock())
    breaks.subscribed("earlier")
    breaks.ended("earlier", time.monotonic(), is_lasting=True)
    for number in range(-num_resent, num_queued):
        link.data_received(published(RESENT if number < 0 else FIRST_TRY, last_s + number))
        link._read_slice()
    breaks.resumed(True, link.num_kept, Resent.of(link, "chirpstack"))
    assert [cause for *_, cause in breaks.unshared_gaps] == ["overflowed"] * is_loss
