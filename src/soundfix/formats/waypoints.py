"""The waypoints of a GPX file, as the cells of a row of fixes.

A waypoint's `ele` is left out. A phone's height is tens of metres out, and `alt_m` is taken as surveyed.
"""

import contextlib
import io
import re
from collections.abc import Iterator
from xml.etree import ElementTree

from soundfix.model.errors import InputError
from soundfix.model.fix_error import USUAL_ACCURACY_M

_METRES_PER_HDOP = 5.0  # `hdop` multiplies the error of a satellite's range, which is about this.


def read_waypoints(text: str) -> Iterator[tuple[str, dict[str, str]]]:
    """Yield each waypoint's place in the file, such as "waypoint 3", and its cells."""
    events, count = ElementTree.iterparse(io.StringIO(text.lstrip()), ("start", "end")), 0
    try:
        _, root = next(events)
        if _name(root) != "gpx":
            raise InputError(f"the file is XML, but {_name(root)[:40]} and not GPX: save it as GPX or CSV")
        for event, element in events:
            if event == "end" and _name(element) == "wpt":
                count += 1
                yield f"waypoint {count}", _cells(element, root.get("creator", ""))
                element.clear()
    except ElementTree.ParseError as error:
        raise InputError(f"the GPX is cut short or damaged: {error}") from None
    if not count:
        raise InputError("the GPX has no waypoints. A track is not enough: mark a waypoint at each place")


def _name(element: ElementTree.Element) -> str:
    return element.tag.rpartition("}")[2]


def _cells(waypoint: ElementTree.Element, creator: str) -> dict[str, str]:
    # An extension may reuse a name, so the waypoint's own children, which come first, are read last.
    found = {_name(each): (each.text or "").strip() for each in reversed(list(waypoint.iter()))}
    time = found.get("time", "")
    return {
        "array": found.get("name", ""),
        "lat": waypoint.get("lat", ""),
        "lon": waypoint.get("lon", ""),
        "accuracy_m": found.get("accuracy") or _accuracy(found.get("hdop", ""), creator),
        # GPX defines its times as UTC.
        "time": f"{time}Z" if re.search(r"T[\d:.]+$", time) else time,
    }


def _accuracy(hdop: str, creator: str) -> str:
    """OsmAnd puts metres in `hdop`. A true one knows nothing of trees, so it only tells of a poor fix."""
    with contextlib.suppress(ValueError):
        if (number := float(hdop)) > 0:
            in_metres = "osmand" in creator.lower()
            return f"{number if in_metres else max(number * _METRES_PER_HDOP, USUAL_ACCURACY_M):g}"
    return ""
