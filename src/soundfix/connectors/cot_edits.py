"""What rangers have changed on a TAK marker, from the server's history of it. No I/O.

Each marker that is sent states what its fields would be with no edits. So a value that no marker in the
history states is a ranger's, whichever clock dated it, and even if an update has since replaced it.
"""

import re
from collections.abc import Iterable
from xml.etree.ElementTree import Element, SubElement

Edits = dict[str, str]
"""By field: a ranger's value. Of the remarks it is only what the ranger has added."""

_STATEMENT = "soundfix"
# By field: the path of its element, and its attribute.
_FIELDS = {
    "type": (".", "type"),
    "lat": ("point", "lat"),
    "lon": ("point", "lon"),
    "callsign": ("detail/contact", "callsign"),
    "colour": ("detail/color", "argb"),
    "icon": ("detail/usericon", "iconsetpath"),
}
_REMARKS = "remarks"
_OUR_REMARKS = re.compile(
    r"Incident \S+\. First heard .*?(95% of the time|a rough area)\.( \S+#incident=\w+)?"
)
_SERVERS_DETAILS = {"_flow-tags_", "marti"}
_SAME_DEG = 1e-5  # Clients and servers round a position, and this is about a metre.


def state_fields(marker: Element, changed: Edits | None = None) -> None:
    """Have a marker of ours state its fields, before any edits are put in; or then some that it changes."""
    stated = _child(marker, f"detail/{_STATEMENT}")
    stated.attrib |= changed or _fields_of(marker)


def find_edits(history: Iterable[Element]) -> Edits:
    """Return the newest edit of each field, given a marker's versions in any order."""
    versions = sorted(history, key=lambda each: each.get("time", ""))
    ours = [dict(each.attrib) for version in versions for each in version.findall(f"detail/{_STATEMENT}")]
    ours += [_fields_of(version) for version in versions if _is_plain(version)]
    edits: Edits = {}
    for version in versions:
        fields = _fields_of(version)
        if added := _OUR_REMARKS.sub("", version.findtext("detail/remarks") or "").strip():
            edits[_REMARKS] = added
        place = {name: fields.pop(name, "") for name in ("lat", "lon")}
        if not ours:
            continue  # The server has deleted what the other fields could be compared with.
        if not any(_is_near(place, each) for each in ours):
            edits |= place
        edits |= {name: new for name, new in fields.items() if all(each.get(name) != new for each in ours)}
    return edits


def is_work(edits: Edits) -> bool:
    """Return whether they are more than the colour and the icon, which a client may add by itself."""
    return bool(edits.keys() - {"colour", "icon"})


def keep_edits(marker: Element, edits: Edits) -> None:
    """Put rangers' edits into a marker of ours."""
    for name, (path, attribute) in _FIELDS.items():
        if name in edits:
            _child(marker, path).set(attribute, edits[name])
    if _REMARKS in edits:
        remarks = _child(marker, "detail/remarks")
        remarks.text = f"{remarks.text or ''}\n{edits[_REMARKS]}".strip()


def _child(event: Element, path: str) -> Element:
    found, (parent, _, tag) = event.find(path), path.rpartition("/")
    return SubElement(_child(event, parent or "."), tag) if found is None else found


def _fields_of(event: Element) -> dict[str, str]:
    found = {name: (event.find(path), attribute) for name, (path, attribute) in _FIELDS.items()}
    return {
        name: each.attrib[key] for name, (each, key) in found.items() if each is not None and each.get(key)
    }


def _is_plain(event: Element) -> bool:
    """Return whether it is ours though it states nothing: a withdrawal, or a marker of release 0.7.0's."""
    details = {each.tag for each in event.findall("detail/*")} - _SERVERS_DETAILS
    remarks = _OUR_REMARKS.sub("", event.findtext("detail/remarks") or "")
    return event.get("how") == "m-f" and details <= {"contact", "remarks"} and not remarks.strip()


def _is_near(one: dict[str, str], other: dict[str, str]) -> bool:
    """A position that cannot be read is no edit."""
    try:
        return not any(abs(float(one[name]) - float(other[name])) > _SAME_DEG for name in ("lat", "lon"))
    except (KeyError, ValueError):
        return True
