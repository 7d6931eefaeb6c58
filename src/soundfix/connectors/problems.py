"""What is wrong with the site now, as any node can tell from the log. No problem names or places an array."""

import asyncio
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from soundfix.cluster.files.settings import Topic
from soundfix.cluster.service import Service
from soundfix.connectors.ages import rough_age
from soundfix.connectors.alert import box_round
from soundfix.connectors.backup_schedule import progress_of
from soundfix.connectors.device_faults import site_device_faults
from soundfix.connectors.locale import Locale
from soundfix.connectors.mqtt_breaks import Cause, needless_qos_0, recent_losses
from soundfix.connectors.node_checks import findings_of
from soundfix.districts.overview import Overview
from soundfix.formats.times import format_time
from soundfix.model.arrays import Ints
from soundfix.model.calibration import NO_ROW, REGION_LETTER, State
from soundfix.model.tables import rows_of
from soundfix.model.tie import newest_by_array
from soundfix.site.health.needs import LONGEST_MAPPING_S, is_enough_to_map
from soundfix.store.ledger.settings import Token
from soundfix.store.queries.traffic import detections_hz, reporting_s
from soundfix.store.queries.types import Box

FAILING_PREFIX = "failing/"
"""With the key of a tool's place, the value that says that its alerts fail or are late, while that is so."""
PING_FAILING_KEY = FAILING_PREFIX + "ping"
"""The same for the monitor at `site.ping_url`."""
RESTORED_KEY = "alerts-restored"
"""The value that says when tools' records were last found to have gone back in time."""
_UNLIMITED_TOKEN = (
    "The site's first device token may report for any array, so whoever has it can forge a shot anywhere: "
    "limit it or revoke it, with `soundfix token`"
)
_NO_MAP = (
    "Reports keep coming but have made no map, so no shot can be located: `soundfix status` tells an admin "
    "what to check"
)
_DAY_S = 86_400.0
_UNLIMITED_S = _DAY_S  # A limit needs the arrays' names, so a new site has this long to learn them.
_EXPIRY_NOTICE_S = 14 * _DAY_S  # A token that lives for less than four times this gets a quarter of its life.
_MOVED_S = _DAY_S  # A move is a problem for this long, since somebody should go and see why.
_DEVICE_FAULT_S = 3600.0  # A device's fault is a problem for this long after it last showed.
_BACKLOG_S = 300.0  # An outage's sounds should be located within this.
_MOST_SECTIONS_NAMED = 4
_MOST_CHARACTERS = 300

# By key: the topic, how many seconds it must last before anybody is told, and its title.
_KINDS: dict[str, tuple[Topic, float, str]] = {
    "degraded": ("regions", 60.0, "Sounds may be missed or late{where}: {count} degraded ({cause})"),
    # It comes and goes with a forest's traffic.
    "unconfirmed": (
        "regions",
        1800.0,
        "Nothing shows that sounds are heard{where}: {count} unconfirmed ({cause})",
    ),
    "unchecked": ("regions", 1800.0, "Positions may be wrong{where}: {count} unconfirmed ({cause})"),
    "crowded": ("regions", 1800.0, "Faint sounds may be missed among so many{where}: {count} crowded"),
    "silent": ("arrays", 900.0, "{count} silent{where}"),
    "unheard": ("arrays", 900.0, "{count} tied but never heard from: `soundfix ties` names them"),
    "moved": ("arrays", 60.0, "{count} found moved or turned in the last day{where}"),
    "batteries": ("arrays", 900.0, "{count} low on battery{where}: `soundfix arrays --to-visit` lists them"),
    "devices": ("devices", 60.0, "{count} losing reports: `soundfix device-faults` says why"),
}
_KEYS_BY_REASON = {
    "unreachable": "degraded",
    "quiet": "unconfirmed",
    "crowded": "crowded",
    "ties": "unchecked",
    "rebooted": "unchecked",
}
_CAUSES = {
    "ties": "the ties disagree, or most arrays were rehung",
    "rebooted": "most arrays were switched off, and no sound has shown that they still stand there",
    "unlocated": "shots were heard that could not be located, so positions there may be wrong",
}
_LOSSES: dict[Cause, str] = {
    "qos_0": "Uplinks at QoS 0 from the broker {broker} may have been lost at {time}",
    "forgotten": "Uplinks from the broker {broker} may have been lost at {time}, since it had not kept the "
    "nodes' sessions: have it store them on its disk, and not let them expire",
    "overflowed": "Uplinks from the broker {broker} may have been lost at {time}, since its queue for the "
    "nodes seems to have been full: raise its limit, which in mosquitto is `max_queued_messages`",
    "emptied": "Uplinks from the broker {broker} may have been lost with the disks of the nodes that had "
    "acknowledged them",
}
_NOUNS = {"regions": "region", "arrays": "array", "devices": "device"}
_MOST_TOKENS_NAMED = 10  # More make one problem, since each problem rings a phone and is stored.
_NODE_LASTS_S = 120.0  # longer than a restart


class Sign(NamedTuple):
    """One piece of evidence. Those with the same key make one problem."""

    key: str
    cause: str = ""
    size: int = 1
    bbox: Box | None = None


class Problem(msgspec.Struct, frozen=True, omit_defaults=True):
    """Something that somebody should know of, or mend."""

    key: str
    """It stays the same for as long as the problem lasts."""
    topic: Topic
    title: str
    size: int
    """How many regions, arrays or devices have it."""
    bbox: Box | None = None

    @property
    def must_last_s(self) -> float:
        """How long it must last, or be over, before the tools are told."""
        return _KINDS[self.key][1] if self.key in _KINDS else _NODE_LASTS_S


async def find_signs(service: Service, backup_days: float) -> list[Sign]:
    """Return the signs of every problem. Raises `Unavailable`."""
    overview = await service.epochs.overview()
    low, tokens = await service.batteries.low(service.census.absent()), await service.tokens()
    signs = [*_of_regions(service), *_of_arrays(service, overview, low), *_of_nodes(service, backup_days)]
    signs += await _of_setting_up(service, overview)
    signs += _of_expiries(tokens, service.now_s())
    if service.now_s() > _unlimited_from_s(tokens):
        signs.append(Sign("token", _UNLIMITED_TOKEN))
    if (backlog := service.backlog()) and backlog.age_s > _BACKLOG_S:
        words = f"Past sounds have waited {rough_age(backlog.age_s)} to be located"
        signs.append(Sign("backlog", f"{words}: the machines may have too little idle time"))
    since_s = service.now_s() - _DEVICE_FAULT_S
    return signs + [
        Sign("devices") for each in site_device_faults(service) if each.lost and each.last > since_s
    ]


def as_problems(signs: Sequence[Sign], locale: Locale) -> list[Problem]:
    """Return one problem for each key, however many regions it spans."""
    problems = []
    for key in dict.fromkeys(sign.key for sign in signs):
        own = [sign for sign in signs if sign.key == key]
        size, boxes = sum(sign.size for sign in own), [sign.bbox for sign in own if sign.bbox]
        topic, _, words = _KINDS.get(key, ("nodes", 0.0, "{cause}"))
        names = [name for name, section in locale.sections.items() if any(map(section.overlaps, boxes))]
        where = ", ".join(names) if len(names) <= _MOST_SECTIONS_NAMED else f"{len(names)} sections"
        title = words.format(
            count=f"{size:,} {_NOUNS.get(topic)}{'s' * (size > 1)}",
            cause=", ".join(dict.fromkeys(sign.cause for sign in own))[:_MOST_CHARACTERS],
            where=where and f" in {where}",
        )
        problems.append(Problem(key, topic, title, size, box_round(boxes)))
    return problems


async def find_advice(service: Service) -> list[str]:
    """Return what will become a problem unless somebody acts. Raises `Unavailable`."""
    return [_UNLIMITED_TOKEN] * (service.now_s() <= _unlimited_from_s(await service.tokens()) < math.inf)


async def _of_setting_up(service: Service, overview: Overview) -> list[Sign]:
    """A new site has a while to hear from its tied arrays, and to make its first map."""
    tied, heard = await service.ties.digest(newest_by_array), service.roster.arrays.index
    num_unheard = await asyncio.to_thread(sum, (array not in heard for array in tied))
    if overview.frames and not num_unheard:
        return []
    if await service.epochs.read(reporting_s, service.now_s()) <= LONGEST_MAPPING_S:
        return []
    signs = [Sign("unheard", size=num_unheard)] if num_unheard else []
    rate_hz = 0.0 if overview.frames else await service.epochs.read(detections_hz, service.now_s())
    if rate_hz and is_enough_to_map(rate_hz, int((~service.census.absent()).sum())):
        signs.append(Sign("map", _NO_MAP))
    return signs


def _unlimited_from_s(tokens: Sequence[Token]) -> float:
    """Return from when a token is a problem that may report for any array, though no admin chose that."""
    found = [each for each in tokens if each.label == "first device token" and each.arrays is None]
    return min((each.issued + _UNLIMITED_S for each in found if not each.has_chosen_arrays), default=math.inf)


def _of_expiries(tokens: Sequence[Token], now_s: float) -> Iterator[Sign]:
    """A person's token may be meant to lapse. A device's is a problem until it is renewed or revoked."""
    due: dict[bool, list[tuple[float, Token]]] = {False: [], True: []}
    for token in tokens:
        if token.expires is None or (token.has_expired(now_s) and token.role != "device"):
            continue
        if token.expires - now_s < min(_EXPIRY_NOTICE_S, (token.expires - token.issued) / 4):
            due[token.has_expired(now_s)].append((token.expires, token))
    for has_expired, found in due.items():
        verb, key = ("expired", "expired") if has_expired else ("expires", "expiring")
        if len(found) > _MOST_TOKENS_NAMED:
            yield Sign(
                f"{key}/many",
                f"{len(found):,} tokens are {key}, of which the first {verb} at "
                f"{format_time(min(time_s for time_s, _ in found))}: see `soundfix token list`, and renew "
                "them with `soundfix token limit` or revoke them",
                len(found),
            )
            continue
        for time_s, token in found:
            yield Sign(
                f"{key}/{token.id}",
                f"The {token.role} token {token.id} {verb} at {format_time(time_s)}: renew it with "
                "`soundfix token limit`, or revoke it",
            )


def _of_regions(service: Service) -> Iterator[Sign]:
    """Arrays with no place yet are `calibrating` whatever happens to them, and only their reason tells."""
    for region in service.regions:
        key = _KEYS_BY_REASON.get(region.reason or "", region.state)
        if key in _KINDS:
            cause = region.reason or "cause unknown"
            yield Sign(key, _CAUSES.get(cause, cause), 1, region.bbox)


def _of_arrays(service: Service, overview: Overview, low_batteries: Ints) -> Iterator[Sign]:
    rows = overview.padded(len(present := ~service.census.absent()))
    silent = (rows["state"] == State.SILENT) | np.isin(
        np.arange(len(rows)), service.last_heard()[1].unreachable
    )
    boxes = {region.region: region.bbox for region in service.regions}
    moved, low = rows["moved_s"] > service.now_s() - _MOVED_S, np.isin(np.arange(len(rows)), low_batteries)
    for key, chosen in (("silent", silent), ("moved", moved), ("batteries", low)):
        own = rows_of(rows, np.flatnonzero(chosen & present))
        # Those with no place are counted under a number that no region has.
        numbers, sizes = np.unique(
            np.where(own["frame"] == NO_ROW, NO_ROW, own["region"]), return_counts=True
        )
        for number, size in zip(numbers.tolist(), sizes.tolist(), strict=True):
            yield Sign(key, "", size, boxes.get(f"{REGION_LETTER}{number}"))


def _of_nodes(service: Service, backup_days: float) -> Iterator[Sign]:
    findings = findings_of(service)
    for node in service.health():
        # A node knows more of itself than its last beat says.
        is_own = node.name == service.name
        if not (node.alive or is_own):
            yield Sign(f"node/{node.name}", f"The node {node.name} is down")
        elif node.faults or not (service.ready if is_own else node.ready):
            yield Sign(
                f"node/{node.name}",
                f"The node {node.name} is not ready: {'; '.join(node.faults) or 'it is catching up'}",
            )
        for key, text in findings[node.name].problems.items() if node.name in findings else ():
            yield Sign(f"{key}/{node.name}", text)
    backup_s = max((each.backup_s for each in findings.values()), default=0.0)
    watched_s = min((each.since_s for each in findings.values()), default=service.now_s())
    if progress := progress_of(service):
        yield from (Sign(key, text) for key, text in progress.problems(service.now_s()).items())
    elif backup_days and service.now_s() - (backup_s or watched_s) > backup_days * _DAY_S:
        newest = (
            f"The newest backup is of {format_time(backup_s)}" if backup_s else "No backup has been taken"
        )
        yield Sign("backup", f"{newest}: run `soundfix backup`")
    for broker, time_s, cause in recent_losses(service):
        yield Sign(f"uplinks/{broker}", _LOSSES[cause].format(broker=broker, time=format_time(round(time_s))))
    for broker in needless_qos_0(service):
        yield Sign(
            f"qos/{broker}",
            f"The broker {broker} keeps no uplink while the nodes are away, since they come at QoS 0: set "
            "`qos = 1` in ChirpStack's MQTT integration",
        )
    for restored_s in map(float, service.known_values(RESTORED_KEY).values()):
        if service.now_s() < restored_s + _DAY_S:
            yield Sign(
                "restored",
                f"The site went back to an earlier history at {format_time(restored_s)}. Alerts that "
                "were sent in the lost time may never be corrected or retracted",
            )
    for key, value in service.known_values(FAILING_PREFIX).items():
        yield Sign(key, value.decode())
