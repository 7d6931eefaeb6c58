"""Huge pages change no byte, and memory that was never used stays unused."""

import mmap

import numpy as np
import psutil

from soundfix.cluster.roles.huge_pages import use_huge_pages


def test_they_keep_what_was_written_and_give_no_memory_to_spare_room():
    room = np.frombuffer(mmap.mmap(-1, 2**32, mmap.MAP_PRIVATE), np.uint8)
    room[: 2**23] = 7
    before = psutil.Process().memory_info().rss
    use_huge_pages()
    assert psutil.Process().memory_info().rss - before < 2**30
    assert room[: 2**24].sum(dtype=np.int64) == 7 * 2**23
