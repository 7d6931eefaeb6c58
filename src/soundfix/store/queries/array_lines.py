"""The API's lines for a few of an epoch's arrays. Each call costs only those arrays' districts."""

from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.formats.exports import ARRAY_COLUMNS, FORMATS, flatten
from soundfix.model.arrays import Ints
from soundfix.model.report import Names, Roster
from soundfix.site.epochs.calibration_lines import ArrayLine, calibration_lines
from soundfix.site.epochs.live_lines import Chosen
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.areas import Area

_PIECE_ARRAYS = 2500  # Their lines take about a tenth of a second, and a megabyte.

_encode_lines = msgspec.json.Encoder().encode_lines


def known_arrays(archive: Archive, epoch: int, area: Area | None) -> Ints:
    """Return the arrays that a stored epoch has lines for, or those of them that it places in an area."""
    overview = archive.overview(epoch)
    return np.flatnonzero(overview.arrays["is_known"] if area is None else area.arrays_in(overview))


def in_pieces(archive: Archive, epoch: int, arrays: Ints) -> list[Ints]:
    """Return the indices of some arrays in groups, each of one district, whose arrays keep their order."""
    order = np.argsort(homes := archive.districts.plan_of(epoch).home_of(arrays), kind="stable")
    districts = np.split(order, np.flatnonzero(np.diff(homes[order])) + 1)
    return [
        own[start : start + _PIECE_ARRAYS] for own in districts for start in range(0, len(own), _PIECE_ARRAYS)
    ]


def stored_text(archive: Archive, epoch: int, arrays: Ints, names: Sequence[str]) -> bytes:
    """Return as JSON Lines what an epoch that came into force says of some arrays, given their names."""
    (published_s, widened), found = archive.publication(epoch), archive.districts.for_arrays(epoch, arrays)
    return _encode_lines(calibration_lines(epoch, published_s, found, Roster(Names(names)), widened=widened))


def live_lines(archive: Archive, epoch: int, chosen: Chosen) -> list[ArrayLine]:
    """Return the lines of some arrays as they are now."""
    published_s, widened = archive.publication(epoch)
    return chosen.lines(epoch, published_s, archive.districts.for_arrays(epoch, chosen.arrays), widened)


def live_text(archive: Archive, epoch: int, chosen: Chosen, suffix: str | None) -> bytes:
    """Return the same as items of a file in one of the `FORMATS`, or with no suffix as JSON Lines."""
    lines = live_lines(archive, epoch, chosen)
    if suffix is None:
        return _encode_lines(lines)
    form = FORMATS[suffix]
    return form.between.join(form.item(flatten(line, ARRAY_COLUMNS)) for line in lines).encode()
