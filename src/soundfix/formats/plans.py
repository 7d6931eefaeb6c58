"""`plan.json`, which `soundfix plan` writes and `soundfix simulate` plays."""

from typing import Annotated

import msgspec

from soundfix.model.errors import InputError

_Positive = Annotated[float, msgspec.Meta(gt=0)]


class Expected(msgspec.Struct, frozen=True, kw_only=True):
    """A forecast, for shots that are equally likely anywhere in the outline."""

    located_share: float
    gap_share: float
    """Of the ground, where over one shot in ten is missed."""
    median_semi_major_m: float | None
    most_semi_major_m: float | None
    """Nine tenths of the ground have this or less. None if over a tenth is not covered."""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """Places are in metres east and north of `origin`, which is a latitude and a longitude."""

    origin: tuple[
        Annotated[float, msgspec.Meta(ge=-90, le=90)], Annotated[float, msgspec.Meta(ge=-180, le=180)]
    ]
    area_m2: _Positive
    range_m: _Positive
    sounds_per_km2_day: _Positive
    heartbeat_s: _Positive
    expected: Expected
    arrays: dict[str, tuple[float, float]]
    test_sounds: list[tuple[float, float]]
    cell_m: _Positive
    cells: Annotated[list[tuple[float, float]], msgspec.Meta(min_length=1)]
    """The centres of squares that fill the outline."""


def parse_plan(data: bytes) -> Plan:
    """Raises `InputError`."""
    try:
        return msgspec.json.decode(data, type=Plan)
    except msgspec.DecodeError as error:
        raise InputError(f"that is not a plan.json from `soundfix plan`: {error}") from None
