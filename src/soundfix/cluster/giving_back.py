"""Takes into the site what another history may have acknowledged, and the site's own history lacks.

Whatever the cause, such a history comes as a series of `Parcel`s, which a `Handover` sends. The
result should be that of a site which had both histories from the start. So each report comes once for each
token that brought it, and is judged by when it was first received. Taking a parcel twice changes nothing.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from soundfix.cluster.backup.told_records import ToldPage, leave_for_couriers
from soundfix.cluster.errors import RETRY_AFTER_S, Overloaded, Unavailable
from soundfix.cluster.files.last_requests import LastRequests, last_requests_files, read_last_requests
from soundfix.cluster.files.origin import ARCHIVE_FILE, set_aside
from soundfix.cluster.given_tokens import TokenJudge
from soundfix.cluster.replaced_changes import TheirChanges, take_changes
from soundfix.cluster.service import Service
from soundfix.cluster.serving.archive_work import CLIENT_PATIENCE_S
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS
from soundfix.model.report import MAX_ARRAYS, MAX_TIME_S, Report
from soundfix.store.ledger.senders import HELD_PREFIX, Sender
from soundfix.store.queries.export import StoredReport
from soundfix.store.recovery.lacking import lacking_among
from soundfix.store.reports.first_receipts import GivenReport
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import Setting
from soundfix.store.segments.directory import DAY_S

_logger = logging.getLogger(__name__)

Settings = Mapping[str, Setting]


class Parcel(msgspec.Struct, kw_only=True):
    """A part of another history. The fields are in the order in which the site must take them."""

    site: int = 0
    restrictions: list[Setting] = []
    """What admins took away there. It comes first, so that no withdrawn report counts even for a moment."""
    told: list[ToldPage] = []
    """What tools were told. They must drop those incidents, since the same sounds get new ones."""
    reports: list[StoredReport] = []
    """Each is one token's delivery."""
    tokens: dict[str, Setting] | None = None
    """That history's `settings_of_tokens`, if it is known to have acknowledged the reports."""
    changes: TheirChanges | None = None
    """They come last, since a mark needs the sound that it is of."""


async def take_parcel(service: Service, archive: Path, parcel: Parcel) -> int:
    """Return how many reports and restrictions were new. Raises `Unavailable`, `Overloaded`, `OSError`."""
    count = await service.take_away_as(parcel.site, parcel.restrictions) if parcel.restrictions else 0
    if parcel.site == service.site:
        await leave_for_couriers(service, parcel.told)
    for start in range(0, len(parcel.reports), MAX_REQUEST_REPORTS):
        reports = parcel.reports[start : start + MAX_REQUEST_REPORTS]
        count += await _take_reports(service, archive, reports, parcel.tokens)
    if parcel.changes:
        await take_changes(service, archive, parcel.changes)
    return count


async def _take_reports(
    service: Service, archive: Path, reports: list[StoredReport], theirs: Settings | None
) -> int:
    """Those that the site would have refused are stored as a `HELD_PREFIX` sender's, and withdrawn."""
    await service.until_archived()
    lacking = await asyncio.to_thread(lacking_among, reports, archive, CLIENT_PATIENCE_S)
    judge, allowed, barred = TokenJudge(service.settings, theirs), [], []
    for report in lacking:
        if judge.allows(report):
            allowed.append(report)
        else:
            barred.append(replace(report, token=f"{HELD_PREFIX}{report.token}"))
    await _submit(service, allowed, are_held=False)
    if barred:
        barred = await asyncio.to_thread(lacking_among, barred, archive, CLIENT_PATIENCE_S)
        await _submit(service, barred, are_held=True)
    return len(allowed) + len(barred)


async def _submit(service: Service, reports: list[StoredReport], *, are_held: bool) -> None:
    """The deliveries of one report keep their order, so that the same one counts as did before."""

    async def submit(sender: str, given: list[Report]) -> None:
        if are_held:
            await withdraw_from_now(service, sender)
        if refused := await service.submit(given, Sender(sender, max_unplaced=MAX_ARRAYS)):
            raise Unavailable(next(iter(refused.values())))

    turns, now_s = Counter[object](), service.now_s()
    by_turn = defaultdict[int, dict[str, list[Report]]](dict)
    for report in reports:
        turns[identity := (report.array, report.boot, report.seq, report.time)] += 1
        given = by_turn[turns[identity]].setdefault(report.token or "", [])
        given.append(_as_given(report, now_s, are_held))
    for _, by_sender in sorted(by_turn.items()):
        # Sent together they share a record. Each record leaves a setting of `FirstReceipts` for good.
        await asyncio.gather(*(submit(*each) for each in by_sender.items()))


def _as_given(report: StoredReport, now_s: float, is_held: bool) -> Report:
    """One that is held counts as received now, which is when its withdrawal begins."""
    fields = {name: getattr(report, name) for name in Report.__struct_fields__}
    if report.received:
        # Its age keeps the late receipt from being taken for a sign of its array's clock.
        fields["age_s"] = min((report.age_s or 0.0) + max(now_s - report.received, 0.0), MAX_TIME_S)
    fields["received"] = report.first_received or report.received or now_s
    return Report(**fields) if is_held else GivenReport(**fields)


async def give_back_last_requests(node_dir: Path, service: Service) -> None:
    """Do so with each of a folder's `last_requests_files`, and then remove it."""
    while paths := last_requests_files(node_dir):
        try:
            requests = read_last_requests(paths[0])
        except ArchiveDamaged as error:
            _logger.error("setting %s aside, since its requests cannot be repeated: %s", paths[0], error)
            set_aside(node_dir, paths[0].name)
            continue
        try:
            await _repeat(service, requests, node_dir / ARCHIVE_FILE)
            paths[0].unlink()
        except (Unavailable, Overloaded):
            await asyncio.sleep(RETRY_AFTER_S)


async def _repeat(service: Service, requests: LastRequests, archive: Path) -> None:
    await service.until_archived()
    count = await take_parcel(service, archive, Parcel(reports=requests.reports))
    for put in requests.puts:
        count += await service.repeat(put)
    if count:
        _logger.info("gave the site %d reports and changes from the end of this node's last log", count)


async def withdraw_from_now(service: Service, sender: str) -> None:
    """Return once whatever this sender brings next is withdrawn. An admin can cancel that."""
    earlier = [each for each, _ in await service.withdrawals() if each.token == sender]
    if all(each.cancelled or each.until is not None for each in earlier):
        # Nodes that hold the same uplink must make one withdrawal, or an admin would have to cancel each.
        now_s, is_new = service.now_s(), sender not in service.roster.senders.index
        await service.withdraw(sender, None, now_s // DAY_S * DAY_S if is_new else now_s, None, "soundfix")
