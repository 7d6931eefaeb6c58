"""The `[[alerts]]` tables of the settings, and which stored place belongs to which of them. No I/O.

Tables with one address write to the same incidents there, so they are served together, as one destination.
"""

import re
import zlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC

from soundfix.cluster.files.settings import AlertSettings
from soundfix.connectors.alert import Area, Tool
from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import Section, is_in_any
from soundfix.connectors.told import Place, digest_of
from soundfix.model.errors import InputError
from soundfix.model.kinds import kind_key
from soundfix.site.feed.incidents import Incident
from soundfix.store.queries.types import Box

_DAY_MINUTES = 24 * 60


class Table:
    """One table, with its connection. Raises `InputError` if it asks for what the site does not have."""

    def __init__(self, settings: AlertSettings, tool: Tool, locale: Locale) -> None:
        self.settings, self.tool, self._locale = settings, tool, locale
        self.sections = locale.named(settings.sections or ())
        if settings.hours and locale.zone is UTC:
            raise InputError(f"{settings.name} has `hours`, so `site.time_zone` must be set")

    def takes(self, *kinds: str | None) -> bool:
        """Return whether it is for any of these kinds."""
        return not set(map(kind_key, kinds)).isdisjoint(map(kind_key, self.settings.kinds))

    def opens(self, incident: Incident, heard_s: float) -> bool:
        """Return whether it wants an incident of its kinds, whose newest sound was published at this time."""
        ellipse = area.ellipse if (area := Area.of(incident)) else incident.ellipse
        most_m = self.settings.max_ellipse_m
        if most_m and not (ellipse and ellipse.semi_major_m <= most_m):
            return False
        if (incident.confidence or 1.0) < (self.settings.min_confidence or 0.0):
            return False
        return is_in_any(self.sections, incident) and self.is_on_duty(heard_s)

    def covers(self, box: Box | None) -> bool:
        """Return whether it is for any of this ground. With None, that is the whole site."""
        return not (box and self.sections) or any(section.overlaps(box) for section in self.sections)

    def is_on_duty(self, time_s: float) -> bool:
        """Return whether a time is within its `hours`, which may span midnight."""
        if not self.settings.hours:
            return True
        first_h, first_min, last_h, last_min = map(int, re.findall(r"\d+", self.settings.hours))
        local, start = self._locale.time_of(time_s), 60 * first_h + first_min
        length = (60 * last_h + last_min - start) % _DAY_MINUTES or _DAY_MINUTES
        return (60 * local.hour + local.minute - start) % _DAY_MINUTES < length


@dataclass(frozen=True, slots=True)
class Destination:
    """The tables of one address, in the settings' order."""

    tables: Sequence[Table]

    @property
    def tool(self) -> Tool:
        return self.tables[0].tool

    @property
    def tool_kind(self) -> str:
        return str(self.tables[0].settings.__struct_config__.tag)

    @property
    def address(self) -> str:
        """By `digest_of`."""
        return digest_of(self.tool.address)

    @property
    def names(self) -> list[str]:
        return [table.settings.name for table in self.tables]

    @property
    def sections(self) -> tuple[Section, ...]:
        """Those of all its tables. It has none if any table is for the whole site."""
        own = [table.sections for table in self.tables]
        return tuple(dict.fromkeys(section for each in own for section in each)) if all(own) else ()

    @property
    def filters(self) -> int:
        """A number above 0 that changes with what its tables ask for."""
        asked = [(t.settings.sections, t.settings.hours, t.settings.max_ellipse_m) for t in self.tables]
        least = [table.settings.min_confidence for table in self.tables]
        return zlib.crc32(repr((asked, least) if any(least) else asked).encode()) + 1

    def adopt(self, place: Place) -> None:
        """Make a place this destination's. A kind that it did not take before starts from its cursor."""
        kinds = sorted({kind_key(kind) for table in self.tables for kind in table.settings.kinds})
        place.address, place.names = self.address, self.names
        place.since = {kind: place.since.get(kind, place.cursor) for kind in kinds}
        place.kinds_ever = sorted({*place.kinds_ever, *kinds})


def destinations_of(tables: Iterable[Table]) -> list[Destination]:
    """Group tables by address."""
    groups: dict[str, list[Table]] = {}
    for table in tables:
        groups.setdefault(table.tool.address, []).append(table)
    return [Destination(group) for group in groups.values()]


def find_places(destinations: Sequence[Destination], places: Mapping[str, Place]) -> list[str | None]:
    """Return the key of each destination's place, or None for a new tool.

    A tool is known by its address. Failing that it is known by a table's name, as when a URL is corrected.
    """
    by_address = {place.address: key for key, place in places.items()}
    keys = [by_address.get(destination.address) for destination in destinations]
    for index, destination in enumerate(destinations):
        namesakes = (
            key
            for key, place in sorted(places.items(), key=lambda each: -each[1].cursor)
            if key not in keys
            and place.tool == destination.tool_kind
            and {*place.names} & {*destination.names}
        )
        keys[index] = keys[index] or next(namesakes, None)
    return keys


def find_moves(
    destinations: Sequence[Destination], keys: Sequence[str | None], places: Mapping[str, Place]
) -> list[list[tuple[str, Table]]]:
    """Return by destination the tables that have left other places for it, with those places' keys."""
    staying = {
        key: _unnumbered(destination.names) for key, destination in zip(keys, destinations, strict=True)
    }
    latest_first = sorted(places.items(), key=lambda each: (each[1].absent, -each[1].cursor))
    moves: list[list[tuple[str, Table]]] = [[] for _ in destinations]
    for key, destination, came in zip(keys, destinations, moves, strict=True):
        settled = _unnumbered(places[key].names) if key and not places[key].absent else []
        for table, name in zip(destination.tables, _unnumbered(destination.names), strict=True):
            left = [
                former
                for former, place in latest_first
                if place.tool == destination.tool_kind and name in _unnumbered(place.names)
                if name not in (*settled, *staying.get(former, ()))
            ]
            # A phone follows the one that had its line.
            same_line = [former for former in left if table.settings.name in places[former].names]
            unsure = _unsure_formers(destination, name, destinations, places)
            came += [(former, table) for former in unsure or (same_line or left)[:1] if former != key]
    return moves


def _unsure_formers(
    phone: Destination, name: str, destinations: Sequence[Destination], places: Mapping[str, Place]
) -> list[str]:
    """Return the places of all the URLs that a list has lost, if a new one may be the heir of any.

    Lines tell only if the list has kept its length, and one URL or all have changed. A repeated alert does
    less harm than a lost one.
    """
    now = {each.address for each in destinations if name in _unnumbered(each.names)}
    before = {
        place.address: key
        for key, place in places.items()
        if place.tool == phone.tool_kind and not place.absent and name in _unnumbered(place.names)
    }
    gone = [key for address, key in before.items() if address not in now]
    keeps_lines = len(now) == len(before) and len(gone) in (1, len(before))
    return [] if phone.address in before or keeps_lines else gone


def _unnumbered(names: Iterable[str]) -> list[str]:
    """Return tables' names as the settings have them. A phone's also has its line in the file of URLs."""
    return [name.partition(".")[0] for name in names]
