"""A record of what a phone was sent."""

from soundfix.connectors.floods import Flood
from tests.support.connectors.outbox import Run

# What a tool does with a call: when it lands, if ever; when the call ends; and how it ends.
TAKEN, REFUSED, LOST = (0, 0, "delivered"), (None, 0, "refused"), (None, 25, "failed")


class Calls(Run):
    """A courier's steps with a limit, and with calls that take time. By default the tool is a phone."""

    def __init__(self, **traits):
        self.landings = []
        super().__init__(**traits or {"wakes_people": True, "shown_for_s": 0.0})

    def take_over(self):
        if self.traits.wakes_people:
            self.traits = type(self.traits)(wakes_people=True, shown_for_s=0.0)
        super().take_over()
        self.flood, self._open = Flood(self.outbox, self.now_s), []

    def publish(self, *arguments, **fields):
        return super().publish(*arguments, **({} if "revises" in fields else {"time": self.now_s}) | fields)

    def play(self, seconds, fate=TAKEN, table=lambda incident: "all"):
        for _ in range(seconds):
            outbox, now_s = self.outbox, self.now_s
            outbox.read(self.feed[outbox.place.cursor :], now_s)
            for each in map(self.incident, outbox.due(now_s, max(8 - len(self._open), 0), 4)):
                is_opening = outbox.is_opening(each, True) or outbox.repeats_opening(each)
                if is_opening and self.flood.admit(each, table(each), 10, now_s) != "admitted":
                    continue
                if alert := outbox.draft(each, self.cursor, now_s):
                    self.store()
                    lands_s, ends_s, end = fate() if callable(fate) else fate
                    self.landings += [] if lands_s is None else [(now_s + lands_s, alert)]
                    self._open.append((now_s + ends_s, end, alert))
            for call in [call for call in self._open if call[0] <= now_s]:
                self._open.remove(call)
                if call[1] == "delivered":
                    outbox.delivered(call[2], now_s)
                else:
                    outbox.failed(call[2], now_s, refused=call[1] == "refused")
            self.now_s += 1
        self.sent = [alert for _, alert in sorted(self.landings, key=lambda each: each[0])]
