"""The settings that say which cells a site has, where each runs, and which arrays it answers for."""

import secrets
from collections.abc import Mapping

import msgspec

from soundfix.model.ids import number_of
from soundfix.store.state import Setting

ROOT = 0
"""The cell whose log is also the site's own. It is the only one until the site is divided."""
MAX_CELLS = 1024  # a cursor has room for this many
REBUILD_AFTER_S = 180.0  # longer than a machine takes to reboot
CELL_PREFIX = "cell/"
GROUND_KEY = "ground"
_CELL_SHIFT = 52
# A site's cursors start anywhere in this range, so that another site's are recognised.
_CURSOR_BASES = range(2**48, 2**51)


class Member(msgspec.Struct, frozen=True):
    """One replica of a cell: its node, and the ports that it has there."""

    node: str
    peer_port: int
    etcd_port: int
    etcd_peer_port: int


class CellSpec(msgspec.Struct, frozen=True):
    """A cell, in the root's settings. Every replica starts from the same seed, so from the same state."""

    number: int
    members: list[Member]
    cursor_base: int
    parent: int
    parent_epoch: int
    """The seed is this epoch of the parent's, for the names under `seed_key`."""
    restored: int = 0
    """If not 0, it names the restore whose archive is the seed instead."""


class Ground(msgspec.Struct, frozen=True):
    """In a cell's own settings: the arrays whose sounds it publishes, and the others that it must hear."""

    own: list[str]
    read: dict[int, list[str]]
    """By cell: the arrays whose reports it pulls from there. Notes come only from these cells."""


def cell_key(number: int) -> str:
    """Return the root's setting that holds a `CellSpec`."""
    return f"{CELL_PREFIX}{number}"


def seed_key(number: int) -> str:
    """Return the root's setting that lists the arrays in a cell's seed."""
    return f"seed/{number}"


def cell_specs(settings: Mapping[str, Setting]) -> dict[int, CellSpec]:
    """Return every cell but the root, by number."""
    values = (each.value for key, each in settings.items() if key.startswith(CELL_PREFIX))
    specs = (msgspec.msgpack.decode(value, type=CellSpec) for value in values if value)
    return {spec.number: spec for spec in sorted(specs, key=lambda spec: spec.number)}


def ground_of(settings: Mapping[str, Setting]) -> Ground | None:
    """Return a cell's ground, or None if it has the whole site."""
    setting = settings.get(GROUND_KEY)
    return msgspec.msgpack.decode(setting.value, type=Ground) if setting and setting.value else None


def new_cursor_base(number: int) -> int:
    """Return where a new cell's cursors are to start."""
    assert 0 <= number < MAX_CELLS
    return (number << _CELL_SHIFT) + secrets.choice(_CURSOR_BASES)


def cell_of(name: str) -> int:
    """Return the cell that published an event or an incident."""
    return number_of(name) >> _CELL_SHIFT
