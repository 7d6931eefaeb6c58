"""The `[[alerts]]` tables of the settings, and which stored place belongs to which of them. No I/O.

Tables with one address write to the same incidents there, so they are served together, as one destination.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from soundfix.cluster.files.settings import AlertSettings
from soundfix.connectors.alert import Tool
from soundfix.connectors.told import Place, digest_of
from soundfix.model.kinds import kind_key


@dataclass(frozen=True, slots=True)
class Table:
    """One table, with its connection."""

    settings: AlertSettings
    tool: Tool

    def takes(self, *kinds: str | None) -> bool:
        """Return whether it is for any of these kinds."""
        return not set(map(kind_key, kinds)).isdisjoint(map(kind_key, self.settings.kinds))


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
