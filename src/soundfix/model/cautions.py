"""Every flag by which an event or an incident warns of itself. Whatever shows a position shows these."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from soundfix.model.location import MayBe


class Caution(NamedTuple):
    """One reason not to take a sound as it is given."""

    fields: tuple[str, ...]
    """Those that raise it, in an event or an incident."""
    brief: str
    meaning: str
    value: str | None = None
    """The word by which its field raises it. With none, any true value does."""


UNCONFIRMED = Caution(
    ("unconfirmed",),
    "map not yet checked",
    "It rests on phone fixes, or on a map, that sounds had not borne out. If those are wrong, the ellipse "
    "can miss by far.",
)
CAUTIONS = (
    Caution(
        ("may_be",),
        "may be thunder",
        "Sounds like thunder were heard around that time, so it may be thunder.",
        MayBe.THUNDER,
    ),
    Caution(
        ("may_be",),
        "saw or engine",
        "It had not stayed put for 20 s, so it may be a vehicle or an aircraft.",
        MayBe.ENGINE,
    ),
    Caution(
        ("may_be",),
        "may be noise",
        "Unrelated reports may have met by chance, with no such sound.",
        MayBe.NOISE,
    ),
    Caution(
        ("may_be",),
        "may be several",
        "It may be several sources, with its position between them.",
        MayBe.SEVERAL,
    ),
    Caution(("may_be",), "may be an echo", "It may be the echo of another shot.", MayBe.ECHO),
    Caution(("may_be",), "may be far off", "It may have come from far outside its area.", MayBe.DISTANT),
    UNCONFIRMED,
    Caution(
        ("may_repeat", "possible_repeats"), "may repeat a sound", "One sound may be counted more than once."
    ),
    Caution(("z_unsure",), "height unsure", "Its arrays are flat, so its height may be upside down."),
)


def cautions_of(sound: msgspec.Struct | Mapping[str, object]) -> list[Caution]:
    """Return those of an event, an incident, or a row of an export."""
    values = msgspec.structs.asdict(sound) if isinstance(sound, msgspec.Struct) else sound
    return [
        each
        for each in CAUTIONS
        if any(value and each.value in (None, value) for value in map(values.get, each.fields))
    ]
