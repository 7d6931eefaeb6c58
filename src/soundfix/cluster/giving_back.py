"""Gives the site what this node may have acknowledged, and the site's history lacks."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from soundfix.cluster.errors import RETRY_AFTER_S, Overloaded, Unavailable
from soundfix.cluster.files.last_requests import LastRequests, last_requests_files, read_last_requests
from soundfix.cluster.files.origin import ARCHIVE_FILE, set_aside
from soundfix.cluster.service import Service
from soundfix.cluster.serving.archive_work import CLIENT_PATIENCE_S
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS
from soundfix.model.report import MAX_ARRAYS
from soundfix.store.ledger.senders import HELD_PREFIX, Sender
from soundfix.store.queries.export import StoredReport
from soundfix.store.recovery.lacking import lacking_among
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.segments.directory import DAY_S

_logger = logging.getLogger(__name__)


async def give_back(service: Service, lacking: Sequence[StoredReport], *, is_doubtful: bool = False) -> None:
    """Store up to `MAX_REQUEST_REPORTS` reports. Raises `Unavailable` or `Overloaded`.

    If they may never have been acknowledged, those that their token may no longer bring are withdrawn.
    """
    by_sender, now_s = defaultdict(list), service.now_s()
    for report in lacking:
        # Its age keeps the late receipt from being taken for a sign of its array's clock.
        age_s = report.age_s
        if report.received:
            age_s = (age_s or 0.0) + max(now_s - report.received, 0.0)
        by_sender[report.token or ""].append(replace(report, age_s=age_s))
    for name, reports in by_sender.items():
        # The token allowed them when they were acknowledged, but may have been revoked or limited since.
        for sender in (name, HELD_PREFIX + name):
            if reports and is_doubtful and sender != name:
                await withdraw_from_now(service, sender)
            refused = await service.submit(reports, Sender(sender, max_unplaced=MAX_ARRAYS))
            reports = [reports[index] for index in refused]
        if reports:
            raise Unavailable(next(iter(refused.values())))


async def give_lacking(
    service: Service, reports: list[StoredReport], archive: Path, *, is_doubtful: bool
) -> int:
    """`give_back` those that the service's archive lacks, and return their number."""
    await service.until_archived()
    lacking = await asyncio.to_thread(lacking_among, reports, archive, CLIENT_PATIENCE_S)
    await give_back(service, lacking, is_doubtful=is_doubtful)
    return len(lacking)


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
    count = 0
    for start in range(0, len(requests.reports), MAX_REQUEST_REPORTS):
        reports = requests.reports[start : start + MAX_REQUEST_REPORTS]
        count += await give_lacking(service, reports, archive, is_doubtful=True)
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
