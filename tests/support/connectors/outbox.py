"""An outbox in virtual time."""

import msgspec

from soundfix.connectors.alert import Traits
from soundfix.connectors.outbox import Outbox
from soundfix.connectors.told import Place, Records
from soundfix.model.ids import number_of
from soundfix.site.feed.incidents import ALERT_KINDS, summarise
from soundfix.store.queries.types import Line, StoredIncident
from tests.support.web.scripted import Author

DAY_S = 86_400


class Run(Author):
    """A courier's steps, with a log in memory. By default the tool is a webhook."""

    def __init__(self, cursor=0, repeats=False, **traits):
        super().__init__(cursor)
        self.traits = Traits(drops_repeats=not repeats, last_write_wins=repeats, **traits)
        self.now_s, self.feed, self.newest, self.sent = 0.0, [], {}, []
        self._revisions, self._events, self._pages, self._first = {}, {}, {}, cursor
        since = dict.fromkeys(ALERT_KINDS, cursor)
        self._place = msgspec.msgpack.encode(
            Place(tool="", address="", names=[], cursor=cursor, epoch=0, since=since)
        )
        self.take_over()

    def store(self):
        self._pages |= self.outbox.records.changed_pages()
        self._place = msgspec.msgpack.encode(self.outbox.place)

    def take_over(self):
        place = msgspec.msgpack.decode(self._place, type=Place)
        self.outbox = Outbox(place, Records(self._pages.values()), self.traits)
        if place.epoch != self.epoch:
            self.outbox.correct(self.epoch)

    def restart(self):
        self.store()
        self.take_over()
        self.sent = []

    def publish(self, *arguments, **fields):
        line = self.line(*arguments, published=self.now_s, **fields)
        self.feed.append(Line(self.cursor, b"", line, earlier := self._revisions.get(line.event, ())))
        self.newest[line.event], self._revisions[line.event] = line, (*earlier, line)
        self._events.setdefault(line.incident, {})[line.event] = None
        return line

    def retie(self, lat):
        """Give every sound another latitude, or none, with no line on the feed."""
        for event, line in self.newest.items():
            if line.status == "located":
                self.newest[event] = msgspec.structs.replace(line, lat=lat, frame=f"f{lat}")
        self.epoch += 1
        self.outbox.correct(self.epoch)

    def told(self, line):
        return [alert for alert in self.sent if alert.incident.incident == line.incident]

    def incident(self, name):
        lines = [line for line in map(self.newest.get, self._events[name]) if line.incident == name]
        last = max((line.event for line in lines if line.status == "located"), key=number_of, default=None)
        return StoredIncident(**msgspec.structs.asdict(summarise(lines)), last_event=last)

    def wait(self, seconds, arrives=True, acknowledged=True, limit=100, refused=()):
        outbox = self.outbox
        for _ in range(seconds):
            outbox.read(self.feed[outbox.place.cursor - self._first :], self.now_s)
            incidents = map(self.incident, outbox.due(self.now_s, limit))
            drafts = [outbox.draft(each, self.cursor, self.now_s, each.lat is not None) for each in incidents]
            if any(drafts):
                self.store()
            for alert in filter(None, drafts):
                lands = arrives and alert.incident.incident not in refused
                self.sent += [alert] * lands
                (outbox.delivered if lands and acknowledged else outbox.failed)(alert, self.now_s)
            self.now_s += 1
