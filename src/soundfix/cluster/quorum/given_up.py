"""Keeps the operator's word that replicas are lost, in the etcd folder, until they have a place again."""

from collections.abc import Iterable
from pathlib import Path

from soundfix.cluster.files.origin import write_durably
from soundfix.store.schema.blocks import ArchiveDamaged, seal, unseal

_FILE = "given-up"


def load_given_up(folder: Path) -> list[str]:
    """A lost or damaged file names none, so the operator is asked again."""
    try:
        return unseal((folder / _FILE).read_bytes(), list[str])
    except (OSError, ArchiveDamaged):
        return []


def save_given_up(folder: Path, names: Iterable[str]) -> None:
    """Raises OSError."""
    if (names := sorted(names)) != load_given_up(folder):
        write_durably(folder / _FILE, seal(names))
