"""Ties: rough phone fixes of arrays, which put a frame on the Earth."""

import msgspec


class Tie(msgspec.Struct, frozen=True):
    """One fix. `accuracy_m` is the 68% radius. `time` picks the placement; None is the array's first."""

    array: str
    lat: float
    lon: float
    accuracy_m: float
    time: float | None = None
    alt_m: float | None = None
    heading_deg: float | None = None
    """Where the array's +x axis points, clockwise from true north."""
