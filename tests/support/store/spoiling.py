"""Damage to an archive, made by hand."""

import contextlib

from soundfix.store.archive.reader import Archive
from soundfix.store.segments.directory import Role, Series
from soundfix.store.segments.files import folder_of, name_of


def spoil_block(path, series, first, role=Role.ROWS):
    """Damages the block that begins at this number, whether it is open or sealed."""
    series = Series(series)

    def among(directory):
        return directory.chosen(directory.of_role(role) & (directory.units["first"] == first))[:1]

    with contextlib.closing(Archive(path)) as archive:
        for unit in among(archive.blocks.directory(series)):
            archive.select(
                f"UPDATE open_{series} SET block = substr(block, 1, 30) WHERE place = ?", unit.place
            )
            return
        catalogue = archive.blocks.directory(series, sealed=True)
        (whole,) = catalogue.chosen(catalogue.between(first, first + 1))
        (unit,) = among(archive.blocks.sealed_segment(series, whole).directory)
    with (folder_of(path) / name_of(series, whole)).open("r+b") as file:
        file.seek(unit.place + unit.size // 2)
        file.write(b"spoiled")
