"""A store with sealed segments."""

import contextlib

import pytest

from soundfix.store.archive.reader import Archive
from soundfix.store.segments.files import folder_of, names_in, span_of
from tests.support.store.ledgers import Store


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(Store(tmp_path / "archive.sqlite")) as store:
        yield store


def fresh(path):
    return contextlib.closing(Archive(path))


def segment_file(path, series, place):
    names = sorted((name for name in names_in(folder_of(path)) if name.startswith(series)), key=span_of)
    return folder_of(path) / names[place]
