"""The order in which test files start."""

from collections import Counter
from pathlib import Path

import pytest

TESTS = Path(__file__).parent
pytest.register_assert_rewrite("tests.support")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Start the slow files first, so that the workers end together. A file's tests keep their order.

    The others go by their number of tests, which mixes the folders, so that few sites run at once.
    """
    lines = (TESTS / "slow_files.txt").read_text().splitlines()
    ranks = {TESTS / line: rank for rank, line in enumerate(lines) if not line.startswith("#")}
    counts = Counter(item.path for item in items)
    items.sort(key=lambda item: (ranks.get(item.path, len(lines)), -counts[item.path], item.path))
