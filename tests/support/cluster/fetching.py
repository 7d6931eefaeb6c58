"""An archive with sealed days."""

import time

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.store.segments.directory import DAY_S
from tests.support.cluster.folders import writing
from tests.support.store.histories import add_days


def add_sealed_days(node_dir, days):
    with writing(node_dir) as store:
        add_days(store, days, time.time() - 9 * DAY_S)
        store.writer.seal_all()
    return node_dir / ARCHIVE_FILE
