"""Builds HTML and SVG as trees, so that text from outside can only ever become text."""

from collections.abc import Iterable, Sequence
from xml.etree.ElementTree import Element

from soundfix.formats.text import plain


def tag(name: str, *children: Element | str, **attributes: object) -> Element:
    """Return an element with a text, or with elements. An attribute's underscores stand for hyphens."""
    named = {key.rstrip("_").replace("_", "-"): str(value) for key, value in attributes.items()}
    element = Element(name, named)
    element.text = plain("".join(child for child in children if isinstance(child, str)))
    element.extend(child for child in children if not isinstance(child, str))
    return element


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> Element:
    """Return a table whose header is repeated on each printed page. None leaves a cell empty."""
    body = (tag("tr", *(tag("td", "" if cell is None else str(cell)) for cell in row)) for row in rows)
    return tag("table", tag("thead", tag("tr", *(tag("th", name) for name in header))), tag("tbody", *body))
