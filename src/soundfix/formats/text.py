"""Text files as people save them: UTF-8 or UTF-16, with any line ends."""

import io
import json
import re
from collections.abc import Iterator
from typing import BinaryIO

from soundfix.model.errors import InputError

NOT_A_PATH = re.compile(r"[\w+.@-]+(?:(?<!\d):|:(?!\d))")
"""The start of an address. A colon between digits is that of a time of day."""
_START_BYTES = 16


def as_utf8(data: bytes) -> bytes:
    """Return lines of JSON as UTF-8. Stray zero bytes at the start of UTF-8 spoil only their own line."""
    if data.startswith(b'{"'):
        return data
    encoding = json.detect_encoding(data)
    start = data[:_START_BYTES].decode(encoding, "replace")
    if encoding.startswith("utf-8") or not start.isascii() or "\0" in start:
        return data
    try:
        return data.decode(encoding).encode()
    except UnicodeError as error:
        raise InputError(f"the text is cut short or damaged: {error}") from None


def utf8_lines(file: BinaryIO) -> Iterator[bytes]:
    """Yield a file's lines as UTF-8. Bytes that are not UTF-8 pass through, and spoil only their own line."""
    buffered = io.BufferedReader(file)  # type: ignore[type-var]
    encoding = json.detect_encoding(buffered.peek(4))
    try:
        for line in io.TextIOWrapper(buffered, encoding, "surrogateescape"):
            yield line.encode(errors="surrogateescape")
    except UnicodeError as error:
        raise InputError(f"the file is cut short or damaged: {error}") from None


def plain(text: str) -> str:
    """Return text from outside with its control characters escaped, so that they cannot drive a display."""
    return "".join(char if char.isprintable() else json.dumps(char)[1:-1] for char in text)
