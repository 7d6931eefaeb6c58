"""Tells when a second look has mixed two sounds that the feed holds apart.

A withdrawal leaves each sound few reports, and those of two sounds may then fit a third place. The feed's
events were told apart by all their reports, so such a look is the worse of the two accounts.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from soundfix.locate.proposal import Proposal, Sort
from soundfix.site.storage.history import Revision

_LEAST_CLASHES = 2  # So many arrays with a report in each of two events show that there were two sounds.


def without_mixtures(
    sounds: list[Proposal], events: Sequence[Revision], holders: Mapping[int, int], arrays: Mapping[int, int]
) -> list[Proposal]:
    """Leave out each sound that makes one of several distinct bangs, and so explains fewer of their reports.

    `holders` gives a report's index in `events`, and `arrays` its array, if it can still be used.
    """
    touched = [{holders[each] for each in sound.report_ids if each in holders} for sound in sounds]
    touching = defaultdict[int, set[int]](set)
    for number, indices in enumerate(touched):
        for index in indices:
            touching[index].add(number)

    def is_mixture(indices: set[int]) -> bool:
        rivals = set[int]().union(*(touching[index] for index in indices))
        if len(rivals) >= len(indices) or any(events[index].location.sort for index in indices):
            return False
        heard = Counter(arrays[each] for k in indices for each in events[k].report_ids if each in arrays)
        explained = sum(len(sounds[number].report_ids) for number in rivals)
        return heard.total() - len(heard) >= _LEAST_CLASHES and explained < heard.total()

    return [
        sound
        for sound, indices in zip(sounds, touched, strict=True)
        if sound.sort != Sort.BANG or not is_mixture(indices)
    ]
