"""One stretch of a lasting sound."""

from soundfix.locate.proposal import Sort
from tests.support.site.arbiter import CHAINSAW, sound


def stretch(track, ids, kin_ids=(), sort=Sort.MOVING, **more):
    return sound(track, ids, kind=CHAINSAW, sort=sort, kin_ids=tuple(kin_ids), **more)
