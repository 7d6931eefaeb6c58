"""Orders the events of runs that the backfill has found, so that each run is named from its present.

A vehicle that is passing when an outage ends is on the feed already, some hundred metres on. Its first event
could not tell that, whereas its last one lies beside the live ones.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from soundfix.locate.proposal import Proposal
from soundfix.site.feed.grouping import LEAST_KIN


def newest_first(events: Sequence[Proposal]) -> list[tuple[int, Proposal]]:
    """Return each event's index, and the event with the reports of its run's next ones among its kin."""
    order = sorted(range(len(events)), key=lambda index: -events[index].time_s)
    named_by: dict[int, list[int]] = defaultdict(list)
    """By report id: the later events that list it, or have it for kin."""
    ordered = []
    for index in order:
        event = events[index]
        links = Counter(later for report_id in event.report_ids for later in named_by.get(report_id, ()))
        heirs = [events[later] for later, shared in links.items() if shared >= LEAST_KIN]
        kin_ids = {*event.kin_ids, *(report_id for heir in heirs for report_id in heir.report_ids)}
        ordered.append((index, msgspec.structs.replace(event, kin_ids=tuple(sorted(kin_ids)))))
        for report_id in {*event.report_ids, *event.kin_ids}:
            named_by[report_id].append(index)
    return ordered
