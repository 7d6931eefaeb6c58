"""Tells when a second look has mixed two sounds that the feed holds apart.

A withdrawal leaves each sound few reports, and those of two sounds may then fit a third place. The feed's
events were told apart by all their reports, so such a look is the worse of the two accounts.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from soundfix.feed.history import Revision
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.location import Ellipse, Location
from soundfix.site.epochs.epoch import Epoch

_LEAST_CLASHES = 2  # So many arrays with a report in each of two events show that there were two sounds.


def without_mixtures(
    sounds: list[Proposal],
    events: Sequence[Revision],
    holders: Mapping[int, int],
    arrays: Mapping[int, int],
    epoch: Epoch,
) -> list[Proposal]:
    """Leave out each sound that makes one of several distinct bangs, and so explains fewer of their reports.

    Bangs are distinct if several arrays heard both, or if the sound is a vaguer fix at a third place.
    `holders` gives a report's index in `events`, and `arrays` its array, if it can still be used.
    """
    touched = [{holders[each] for each in sound.report_ids if each in holders} for sound in sounds]
    touching = defaultdict[int, set[int]](set)
    for number, indices in enumerate(touched):
        for index in indices:
            touching[index].add(number)

    def is_mixture(sound: Proposal, indices: set[int]) -> bool:
        if len(indices) < 2 or any(events[index].location.sort for index in indices):
            return False
        if _is_vague_stranger(sound, [events[index] for index in indices], epoch):
            return True
        rivals = set[int]().union(*(touching[index] for index in indices))
        if len(rivals) >= len(indices):
            return False
        heard = Counter(arrays[each] for k in indices for each in events[k].report_ids if each in arrays)
        explained = sum(len(sounds[number].report_ids) for number in rivals)
        return heard.total() - len(heard) >= _LEAST_CLASHES and explained < heard.total()

    return [
        sound
        for sound, indices in zip(sounds, touched, strict=True)
        if sound.sort != Sort.BANG or not is_mixture(sound, indices)
    ]


def _is_vague_stranger(sound: Proposal, events: list[Revision], epoch: Epoch) -> bool:
    """Return whether a sound is mostly parts of some events, at none of their places, and vaguer than one."""
    held, count = {each for event in events for each in event.report_ids}, len(sound.report_ids)
    lines = [event.location for event in events]
    return (
        count < min(len(held), 2 * len(held.intersection(sound.report_ids)))
        and all(is_elsewhere(sound, line, epoch) for line in lines)
        and any(line.ellipse and line.ellipse.semi_major_m < _semi_major_m(sound) for line in lines)
    )


def is_elsewhere(sound: Proposal, line: Location, epoch: Epoch) -> bool:
    """Return whether a sound of this epoch and a line are in one frame, and beyond both their ellipses."""
    if not (sound.fix and line.ellipse and line.frame == epoch.region_frames[sound.region].name):
        return False
    apart_m = math.dist((sound.fix.x_m, sound.fix.y_m), (line.x or 0.0, line.y or 0.0))
    return apart_m > line.ellipse.semi_major_m + _semi_major_m(sound)


def _semi_major_m(sound: Proposal) -> float:
    assert sound.fix is not None
    return Ellipse.from_covariance(*sound.fix.covariance_m2).semi_major_m
