"""Scripted lines in the forms in which they are stored."""

import msgspec

from soundfix.feed.history import Revision
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.packing import pack
from soundfix.store.feed.stretch import Stretch


def stretch_of(locations, count=None):
    """Return the last `count` of some lines as a stretch, with the others as earlier revisions."""
    revisions = PackedLines.join(
        [pack([Revision(line, [])], (), line.epoch, line.published) for line in locations]
    )
    return Stretch(revisions[-(count or len(locations)) :], lambda _: revisions, [])


def steps_of_formats_1_and_2(batch):
    lines = [(msgspec.json.encode(each.location), each.report_ids) for each in batch.revisions]
    return [msgspec.msgpack.encode((batch.epoch, batch.published_s, lines, batch.regions, batch.checkpoint))]
