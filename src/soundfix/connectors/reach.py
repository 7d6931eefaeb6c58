"""How far back a table's corrections and retractions reach, when the settings change. No I/O.

What a tool has depends on its address and on when each kind was first sent there, and not on a table's name.
So a table answers for whatever other tables of that address have sent of its kinds. In doubt it reaches too
far: a kind that is taken out and put back counts from its first time.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from soundfix.connectors.outbox import MAX_OWED
from soundfix.connectors.place import Place, pack_bits
from soundfix.model.kinds import kind_key
from soundfix.store.queries import Line


def take_kinds(place: Place, kinds: Collection[str], others: Sequence[Place]) -> Place:
    """Return the place of a table that now has these kinds. `others` are or were of the same address."""
    start = place.cursor if place.kinds_since else place.first_cursor
    since = dict(place.kinds_since)
    for kind in sorted(set(map(kind_key, kinds)) - set(since)):
        since[kind] = start
        for other in others:
            if other.kinds_since.get(kind, start) < start:
                since[kind] = min(since[kind], other.kinds_since[kind])
                place = _answer_for(place, other)
    return replace(place, kinds_since=since, first_cursor=min([place.first_cursor, *since.values()]))


def succeed(place: Place, kinds: Collection[str], others: Sequence[Place], unread: Iterable[Line]) -> Place:
    """Return a new table's place. It takes over amendments, with those of `unread`, but no opening."""
    wanted = set(map(kind_key, kinds))
    others = [other for other in others if wanted & set(other.kinds_since) and not other.blank]
    place = take_kinds(place, kinds, others)
    if not others:
        return place
    revised = (line.earlier[-1] for line in unread if line.earlier)
    names = [at.incident for at in revised if at.incident and kind_key(at.kind) in wanted]
    names += [name for other in others for name, opening in other.owed.items() if not opening]
    owed = dict.fromkeys(names[: MAX_OWED // 2], False)
    bits = pack_bits(True for _ in owed)
    return replace(place, owed=owed, no_news=bits, other_kind=bits)


def _answer_for(place: Place, other: Place) -> Place:
    shown = {
        until_s: min(each.shown[until_s] for each in (place, other) if until_s in each.shown)
        for until_s in place.shown | other.shown
    }
    epoch = 0 if other.sweep_cursor else min(place.epoch, other.epoch)
    return replace(place, blank=place.blank and other.blank, shown=shown, epoch=epoch)
