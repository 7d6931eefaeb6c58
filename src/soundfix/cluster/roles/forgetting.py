"""Takes out of a calibration the places that an admin has chosen to forget with a withdrawal.

Each withdrawal is acted on once, and the epoch records that, so a place that is learned again stays.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.gaps import Gaps
from soundfix.model.arrays import Mask
from soundfix.model.calibration import NO_ROW, Calibration, Reason, State
from soundfix.model.tables import renumbering
from soundfix.site.feed.withdrawals import Withdrawn, names_of
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.unfounded import unfounded


def changes_with(withdrawals: Sequence[Withdrawn]) -> object:
    """Return what differs whenever a calibrator must start again."""
    return names_of(withdrawals), [each.forgets for each in withdrawals]


def with_places_forgotten(
    stored: Calibration, archive: Archive, withdrawals: Sequence[Withdrawn]
) -> Calibration:
    """Return the calibration once those withdrawals are acted on. It is the same one if they all were."""
    news = [each for each in withdrawals if each.forgets not in ("", *stored.forgotten)]
    if not news:
        return stored
    placements, sightings = zip(*(unfounded(archive, stored, each) for each in news), strict=True)
    remaining = _without_sounds(_without(stored, np.any(placements, axis=0)), np.any(sightings, axis=0))
    return replace(remaining, forgotten=(*stored.forgotten, *(each.forgets for each in news)))


def _without_sounds(stored: Calibration, withdrawn: Mask) -> Calibration:
    """Remove the kept sounds that have any of these sightings, each of which was fitted to them."""
    kept = ~np.isin(np.arange(len(stored.kept_sounds)), stored.sightings["sound"][withdrawn])
    sightings = stored.sightings[kept[stored.sightings["sound"]]]
    sightings["sound"] = renumbering(kept)[sightings["sound"]]
    return replace(stored, kept_sounds=stored.kept_sounds[kept], sightings=sightings)


def _without(stored: Calibration, dropped: Mask) -> Calibration:
    """Remove some placements with their clocks and sightings. An array that stood in one is unlinked."""
    arrays, gaps = stored.arrays.copy(), Gaps(stored.gaps)
    lost = np.append(dropped, False)[arrays["placement"]]
    gaps.know_arrays(len(arrays))
    gaps.reopen(stored.placements[arrays["placement"][lost]])
    kept = ~dropped[stored.clocks["placement"]]
    clocks = stored.clocks[kept]
    clocks["placement"] = renumbering(~dropped)[clocks["placement"]]
    arrays["placement"] = renumbering(~dropped)[arrays["placement"]]
    arrays["clock"] = np.where(lost, NO_ROW, renumbering(kept)[arrays["clock"]])
    arrays["state"][lost], arrays["reason"][lost] = State.CALIBRATING, Reason.UNLINKED
    sightings = stored.sightings[~np.isin(stored.sightings["array"], stored.placements["array"][dropped])]
    return replace(
        stored,
        sightings=sightings,
        arrays=arrays,
        placements=stored.placements[~dropped],
        clocks=clocks,
        gaps=gaps.table,
    )
