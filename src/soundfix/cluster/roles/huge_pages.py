"""Moves a busy process's memory to huge pages, so that the processor seldom has to look an address up.

A core reads half a gigabyte at random. Linux by default gives huge pages only where it is asked to, and of
all that memory only NumPy's largest tables ask. See journal/what-a-core-pays.md.
"""

import ctypes
import re
from pathlib import Path

_PAGE_BYTES = 2**21
_MADV_COLLAPSE = 25  # Linux before 6.1 refuses it, which does no harm.
# Private memory of no file. A thread's stack has exactly 8 MB, of which it uses little.
_MAPPING = re.compile(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)
_STACK_BYTES = 2**23


def use_huge_pages() -> None:
    """Do it for the memory that is in use so far. Other threads go on meanwhile."""
    advise = ctypes.CDLL(None).madvise
    advise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    for mapping in _MAPPING.findall(Path("/proc/self/maps").read_text()):
        start, stop = (int(each, 16) for each in mapping)
        if _PAGE_BYTES <= stop - start != _STACK_BYTES:
            advise(start, stop - start, _MADV_COLLAPSE)
