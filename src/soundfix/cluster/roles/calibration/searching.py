"""The planner's searches as they travel, and how a node answers one from its archive."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from soundfix.cluster.roles.messages import Searches, Seek
from soundfix.cluster.roles.worker import Parent
from soundfix.districts.cutting.search import PAIRING, Search, find_edges
from soundfix.model.arrays import Ints, Table
from soundfix.site.feed.withdrawals import without_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.district_epochs import Chain


def search_through(parent: Parent, searches: Sequence[Search]) -> list[Table]:
    """With its node, this is the planner's `RunSearches`."""
    parent.send(Searches([Chain(Search).pack(search) for search in searches]))
    while not (messages := parent.receive(None)):
        pass
    (answers,) = messages
    assert isinstance(answers, Searches)
    return [np.frombuffer(block, PAIRING).copy() for block in answers.blocks]


def answer_search(seek: Seek) -> Searches:
    """The archive must have reached the search's last report."""
    with contextlib.closing(Archive(Path(seek.archive))) as archive:

        def reports_of(arrays: Ints, first_id: int, stop_id: int) -> Table:
            return without_withdrawn(archive.reports_of(arrays, first_id, stop_id), seek.withdrawals)

        return Searches([find_edges(Chain(Search).unpack(seek.search), reports_of).tobytes()])
