"""Every flag by which an event or an incident warns of itself. Whatever shows a position shows these."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec


class Caution(NamedTuple):
    """One reason not to take a sound as it is given."""

    fields: tuple[str, ...]
    """Those that raise it, in an event or an incident."""
    brief: str
    meaning: str


UNCONFIRMED = Caution(
    ("unconfirmed",),
    "map not yet checked",
    "It rests on phone fixes, or on a map, that sounds had not borne out. If those are wrong, the ellipse "
    "can miss by far.",
)
CAUTIONS = (
    UNCONFIRMED,
    Caution(
        ("may_repeat", "possible_repeats"), "may repeat a sound", "One sound may be counted more than once."
    ),
    Caution(("z_unsure",), "height unsure", "Its arrays are flat, so its height may be upside down."),
)


def cautions_of(sound: msgspec.Struct | Mapping[str, object]) -> list[Caution]:
    """Return those of an event, an incident, or a row of an export."""
    values = msgspec.structs.asdict(sound) if isinstance(sound, msgspec.Struct) else sound
    return [each for each in CAUTIONS if any(map(values.get, each.fields))]
