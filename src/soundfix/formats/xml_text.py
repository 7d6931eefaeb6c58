"""XML as map programs and GPS units save it."""

import json
import re
from xml.etree import ElementTree
from xml.parsers import expat

from soundfix.model.errors import InputError

_DECLARED = re.compile(rb"""\s*<\?xml[^>]*encoding=["']([\w.-]+)""")


def is_xml(data: bytes) -> bool:
    """Return whether a file begins with a tag, in any encoding."""
    return data.lstrip(b"\xef\xbb\xbf\xff\xfe\0 \t\r\n").startswith(b"<")


def decode_xml(data: bytes) -> str:
    """Return a file's text. Unicode comes first, since editors that convert keep the old declaration."""
    try:
        return data.decode(json.detect_encoding(data))
    except UnicodeDecodeError:
        encoding = found[1].decode() if (found := _DECLARED.match(data)) else "UTF-8"
    try:
        return data.decode(encoding)
    except (UnicodeError, LookupError):
        raise InputError(f"the XML cannot be read as {encoding[:40]} text: save it as UTF-8") from None


def parse_without_namespaces(text: str) -> ElementTree.Element:
    """Many programs use a prefix that they never declare. Raises `expat.ExpatError`."""
    builder, parser = ElementTree.TreeBuilder(), expat.ParserCreate()
    parser.StartElementHandler = lambda tag, attributes: builder.start(tag.rpartition(":")[2], attributes)
    parser.EndElementHandler = lambda tag: builder.end(tag.rpartition(":")[2])
    parser.CharacterDataHandler = builder.data
    parser.Parse(text.lstrip(), True)
    return builder.close()
