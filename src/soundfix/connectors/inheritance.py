"""Makes a tool's records from what releases up to 0.5.0 kept: a place for each table, and no records.

Those releases sent every incident of a table's kinds that the tool could show. So unless one was owed, the
tool has it as it stands.
"""

import msgspec

from soundfix.cluster.service import Service
from soundfix.connectors.alert import Tool
from soundfix.connectors.outbox import RECENT_S, last_event_of
from soundfix.connectors.told import Place, Records, Summary, Told
from soundfix.model.ids import number_of
from soundfix.model.kinds import kind_key
from soundfix.store.queries.types import Query, StoredIncident

OLD_PREFIX = "alerts/"
"""With a table's name, the value that holds its `OldPlace`."""
_READ_AT_ONCE = 200


class OldPlace(msgspec.Struct, frozen=True):
    """The fields that still matter."""

    cursor: int
    owed: dict[str, bool] = {}
    """For each incident, whether the tool was still to be told that it exists."""
    version: int = 1
    """Releases up to 0.4.0 wrote 1. They placed old sounds by another rule, so their `epoch` says nothing."""
    epoch: int = 0
    first_cursor: int = 0
    """Where the feed ended when the tool was added. Release 0.3.0 left 0."""
    blank: bool = False
    """Whether the tool had never been sent anything."""
    sweep_cursor: int = 0
    """Not 0 while a correction was under way."""
    doubted: dict[str, int] = {}
    passed_over: dict[str, tuple[int, int]] = {}
    under_review: dict[str, tuple[int, int]] = {}
    """In both, by frame: the first and the last incident that may not have been sent for want of ties."""
    upgraded_cursor: int = 0
    """Release 0.5.0 found a place of version 1 that had got this far."""
    address: str = ""
    kinds_since: dict[str, int] = {}

    def may_have_passed_over(self, incident: StoredIncident, now_s: float) -> bool:
        """Return whether it may lack an incident that has been tied since it was published."""
        if incident.as_published is None or incident.as_published.lat is not None:
            return False
        number, spans = (
            number_of(incident.incident),
            (*self.passed_over.values(), *self.under_review.values()),
        )
        is_recent = self.version == 1 and incident.published > now_s - RECENT_S
        return is_recent or any(first <= number <= last for first, last in spans)


async def inherit(
    service: Service, tool: Tool, old: OldPlace, kinds: tuple[str, ...], place: Place, records: Records
) -> None:
    """Add to a tool's place and records what one of its tables had done."""
    _, has_moved = await service.restated_since(old.epoch)
    is_right = old.version > 1 and not (has_moved or old.sweep_cursor)
    place.cursor = min(place.cursor, old.cursor)
    place.inherited_cursor = place.inherited_cursor if old.blank else service.cursor
    for kind in map(kind_key, kinds):
        since = old.kinds_since.get(kind, old.cursor if old.kinds_since else old.first_cursor)
        place.since[kind] = min(place.since.get(kind, since), since)
        names = {*await service.incident_ids(Query(kinds=(kind,)), since), *old.owed, *old.doubted}
        ordered = sorted(name for name in names - records.keys() if number_of(name) <= old.cursor)
        for start in range(0, len(ordered), _READ_AT_ONCE):
            _, incidents = await service.incidents_of_kinds(ordered[start : start + _READ_AT_ONCE], kinds)
            for incident in incidents:
                name, now_s = incident.incident, service.now_s()
                summary = Summary.of(incident, tool.can_show(incident))
                is_owed = name in old.owed or name in old.doubted or int(incident.cursor) > old.cursor
                was_tied = isinstance(incident, StoredIncident) and incident.as_published is not None
                is_unsent = old.blank or (summary.status == "hidden" and (is_right or not was_tied))
                if isinstance(incident, StoredIncident) and not tool.traits.drops_repeats:
                    is_unsent |= old.may_have_passed_over(incident, now_s)
                records[name] = Told(incident.kind or kind, incident.published, owed=is_owed or not is_right)
                told = records.touch(name)
                if is_unsent:
                    continue
                told.sent, told.sent_s, told.opening = True, incident.published, -1
                told.opened, told.last_event = not old.owed.get(name), last_event_of(incident)
                told.shown = summary if is_right and not is_owed else None
                told.unanswered = name in old.owed or name in old.doubted
                unknown_until = old.cursor if old.version == 1 else old.upgraded_cursor
                told.may_predate_tool = not old.first_cursor and number_of(name) <= unknown_until
