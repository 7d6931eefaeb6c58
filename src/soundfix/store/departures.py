"""The events that have left each incident. The index of events has only an event's newest incident.

Releases before 0.5.0 noted none. So their lines are never noted, and every node has the same rows.
"""

import sqlite3
from collections.abc import Sequence

import msgspec

from soundfix.model.ids import number_of
from soundfix.store.archive import Archive, as_json
from soundfix.store.mirrors import by_key
from soundfix.store.state import Committed

DEPARTURES_TABLE = """CREATE TABLE IF NOT EXISTS departures (
    incident INTEGER, event INTEGER, cursor INTEGER, PRIMARY KEY (incident, event)) WITHOUT ROWID"""


def note_departures(db: sqlite3.Connection, lines: Sequence[Committed]) -> None:
    """Call it before the lines enter the index of events."""
    revised = as_json([number_of(line.location.event) for line in lines if line.location.revision > 1])
    sql = "SELECT id, incident FROM events WHERE id IN (SELECT value FROM json_each(?))"
    # One row, since fetching each would contend with the event loop for Python's lock.
    (pairs,) = db.execute(
        f"SELECT json_group_array(json_array(id, incident)) FROM ({sql})", [revised]
    ).fetchone()
    incidents, rows = dict(msgspec.json.decode(pairs)), []
    for line in lines:
        event, incident = (
            number_of(line.location.event),
            line.location.incident and number_of(line.location.incident),
        )
        if line.guarded and incidents.get(event) not in (None, incident):
            rows.append((incidents[event], event, line.cursor))
        incidents[event] = incident
    db.executemany("INSERT OR REPLACE INTO departures VALUES (?, ?, ?)", rows)


def departures_from(archive: Archive, incident: int) -> dict[int, int]:
    """Return, by event, the cursor of the line by which it last left an incident."""
    if not archive.select("SELECT 1 FROM sqlite_master WHERE name = 'departures'"):
        return {}
    return dict(
        archive.select(f"SELECT event, cursor FROM {by_key('departures')} WHERE incident = ?", incident)
    )
