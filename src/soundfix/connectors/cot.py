"""Alerts as Cursor on Target, for a TAK server: a marker and an ellipse, each with a uid of the incident's.

Nothing acknowledges a CoT event, and a dead connection swallows writes for minutes. So each alert opens
its own, whose handshake shows that the server is there now, and ends with a ping, whose answer shows that
the server has read the alert. A server that answers no pings shows it by closing its side after ours.
"""

import asyncio
import contextlib
import logging
import re
import secrets
from xml.etree.ElementTree import Element, ParseError, SubElement, fromstring, tostring

import msgspec

from soundfix.cluster.files.settings import CotSettings, join_address
from soundfix.cluster.files.tls import explain
from soundfix.connectors.access import client_tls
from soundfix.connectors.alert import TIMEOUT_S, TOO_SLOW, Alert, Area, Memo, Notice, Traits, Undelivered
from soundfix.connectors.cot_edits import Edits, find_edits, is_work, keep_edits, state_fields
from soundfix.connectors.http import HttpTool
from soundfix.formats.exports import NOT_XML
from soundfix.formats.times import format_time
from soundfix.model.location import SIGMAS_95
from soundfix.site.feed.incidents import Incident
from soundfix.store.log.resolver import Resolver

_MARKER, _ELLIPSE, _DELETE = "a-u-G", "u-d-c-e", "t-x-d-d"  # the marker is "unknown, on the ground"
_PING, _PONG = "t-x-c-t", "t-x-c-t-r"
_SENDER, _TAKEN_BACK = "soundfix", "RETRACTED"
_START_TAG = re.compile(rb"<event\s[^<>]*>")
_ATTRIBUTE = re.compile(rb"""\s(uid|type)\s*=\s*["']([^"']*)""")
_MOST_TAG_BYTES = 4096
_UNKNOWN = "9999999"
# A withdrawn incident has no place, and OpenTAKServer ignores an update at 0° N, 0° E.
_NOWHERE = (-90.0, 0.0)
# taky replays what it has to whoever connects, heeds no deletion, and ignores an update that is already
# stale by its own clock. The first of these allows for that clock being ahead, and the second is prompt.
_WITHDRAWN_STALE_S = (300.0, 3.0)
_NOTICE_STALE_S = 30 * 86_400.0  # A problem is drawn once, and is deleted when it is over.
_RED, _AMBER = ("-65536", "872349696"), ("-16640", "872398592")  # line and fill: ARGB, as signed integers
# Long enough to hear a server turn our certificate down, which TLS 1.3 does only after the handshake.
_LINGER_S = 0.3
# OpenTAKServer starts a process for each connection, and can take this long to read it. Not all answer pings.
_PONG_WAIT_S = 2.0
# TLS cannot close one side alone, so an answer that came after that would count as a failure.
_TLS_PONG_WAIT_S = 5.0
_READ_S = 3.0  # An update waits no longer than this to learn of rangers' edits.
_NOT_FOUND = 404

_logger = logging.getLogger(__name__)


class _Kept(msgspec.Struct, array_like=True):
    """An incident's `Memo`."""

    edits: Edits = {}
    lat_lon: tuple[float, float] | None = None
    """Where it was last drawn."""


class _Api(HttpTool):
    """A TAK server's web API, which keeps every version of a marker."""

    def __init__(self, settings: CotSettings, url: str) -> None:
        super().__init__(settings)
        self._name, self._url, self._trouble = settings.name, url.rstrip("/"), ""

    async def edits_of(self, uid: str) -> Edits:
        """Return none if they cannot be read: a position must not wait, and a later update finds them."""
        edits, trouble = Edits(), ""
        try:
            async with asyncio.timeout(_READ_S):
                # Without `/all`, OpenTAKServer gives the oldest version.
                url = f"{self._url}/Marti/api/cot/xml/{uid}/all"
                answer = await self._call("GET", url, {"Accept": "*/*"}, None)
            if answer.status != _NOT_FOUND:
                answer.check()
                edits = find_edits(
                    each for each in fromstring(answer.body).iter("event") if each.get("uid") == uid
                )
        except (Undelivered, TimeoutError, ParseError) as error:
            trouble = str(error) or f"it did not answer in {_READ_S:.0f} s"
        if trouble and trouble != self._trouble:
            _logger.warning("%s: cannot read rangers' edits, so check `api_url`: %s", self._name, trouble)
        self._trouble = trouble
        return edits


class CotTool:
    """One TAK server's streaming input."""

    def __init__(self, settings: CotSettings) -> None:
        self._host, self._port = settings.host, settings.port or (8089 if settings.tls else 8087)
        self.address = join_address(self._host, self._port)
        self._tls = client_tls(settings) if settings.tls else None
        self._resolver, api_url = Resolver(), settings.api_url
        if not api_url and self._port == (8089 if settings.tls else 8087):
            # A server that has its stream at the usual port has its API at the usual one too.
            api_url = "https://{}" if settings.tls else "http://{}"
            api_url = api_url.format(join_address(self._host, 8443 if settings.tls else 8080))
        self._api = _Api(settings, api_url) if api_url else None
        self.traits = Traits(last_write_wins=True, shown_for_s=settings.stale_s)

    def can_show(self, incident: Incident) -> bool:
        return Area.of(incident) is not None

    async def send(self, alert: Alert, memo: Memo) -> None:
        """Draw the incident, or delete it. Rangers' edits of its marker stay."""
        name, area = alert.incident.incident, None if alert.news == "retracted" else alert.area
        uid, stale_s = _uids(name)[0], self.traits.shown_for_s
        kept = msgspec.msgpack.decode(memo.note, type=_Kept) if memo.note else _Kept()
        if self._api and alert.news in ("updated", "retracted"):
            kept.edits |= await self._api.edits_of(uid)
        if area:
            kept.lat_lon, drawn = (
                (area.lat, area.lon),
                _drawing(name, area, alert.title, _remarks(alert), _RED),
            )
        elif is_work(kept.edits) and kept.lat_lon:
            drawn = [_marker(name, *kept.lat_lon, _UNKNOWN, _TAKEN_BACK, "")]
        else:
            drawn = []
        if drawn:
            state_fields(drawn[0])
            keep_edits(drawn[0], kept.edits)
        if drawn and not area and "callsign" in kept.edits:
            # The new name is ours, so that it is not taken for a further edit.
            keep_edits(drawn[0], renamed := {"callsign": f"{_TAKEN_BACK}: {kept.edits['callsign']}"})
            state_fields(drawn[0], renamed)
        memo.note = msgspec.msgpack.encode(kept) if self._api else b""
        await self._write(_render(name, drawn, alert.time_s, stale_s), alert.time_s)

    async def notify(self, notice: Notice, time_s: float, memo: Memo) -> None:
        """Draw the ground that has a problem, or delete it. A map has no place for any other notice."""
        if notice.bbox:
            remarks = f"Since {format_time(notice.since)}. {notice.link}"
            drawn = _drawing(notice.id, Area.round(notice.bbox), notice.title, remarks, _AMBER)
            await self._write(
                _render(notice.id, [] if notice.over else drawn, time_s, _NOTICE_STALE_S), time_s
            )

    async def _write(self, events: bytes, now_s: float) -> None:
        # OpenTAKServer knows a ping by the end of its uid.
        ping = _event(uid := f"{_SENDER}-{secrets.token_hex(4)}-ping", _PING, 0.0, 0.0, _UNKNOWN)[0]
        first, last = (_dated([(each, self.traits.shown_for_s)], now_s) for each in (_greeting(), ping))
        try:
            async with asyncio.timeout(TIMEOUT_S), self._resolver.reach(self._host, self._port) as connected:
                tls = self._tls() if self._tls else None
                reader, writer = await asyncio.open_connection(
                    sock=connected, ssl=tls, server_hostname=self._host if tls else None
                )
                with contextlib.closing(writer):
                    writer.write(first + events + last)
                    await writer.drain()
                    if not await _hear_pong(reader, uid, _TLS_PONG_WAIT_S if self._tls else _PONG_WAIT_S):
                        await _hear_close(reader, writer)
        except TimeoutError:
            raise Undelivered(TOO_SLOW) from None
        except (OSError, UnicodeError) as error:
            raise Undelivered(explain(error)) from None

    async def aclose(self) -> None:
        """Release the connections to the API. No other outlives its alert."""
        if self._api:
            await self._api.aclose()


async def _hear_pong(reader: asyncio.StreamReader, ping_uid: str, wait_s: float) -> bool:
    """Discard what the server sends. Closing with it unread would reset the connection, and lose ours."""
    answered, piece = False, b""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(max(wait_s, _LINGER_S)) as limit:
            while more := await reader.read(1 << 16):
                piece = piece[-_MOST_TAG_BYTES:] + more
                if not answered and (answered := _has_pong(piece, ping_uid)):
                    limit.reschedule(asyncio.get_running_loop().time() + _LINGER_S)
            raise Undelivered("it closed the connection: check `tls`, `certificate` and `key`")
    return answered


def _has_pong(stream: bytes, ping_uid: str) -> bool:
    """Some servers echo the ping. Any may relay others' pings, and our other connections' greetings."""
    for tag in _START_TAG.findall(stream):
        found = dict(_ATTRIBUTE.findall(tag))
        uid, kind = (found.get(name, b"").decode(errors="replace") for name in (b"uid", b"type"))
        if (kind, uid) == (_PING, ping_uid) or (kind == _PONG and uid != _SENDER):
            return True
    return False


async def _hear_close(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """A server that closed with the alert unread would reset the connection, and a hung one does nothing."""
    if writer.can_write_eof():
        writer.write_eof()
        while await reader.read(1 << 16):
            pass
    else:
        writer.close()
        await writer.wait_closed()


def _render(name: str, drawn: list[Element], now_s: float, stale_s: float) -> bytes:
    """Return the events that draw a marker and its ellipse, and delete whichever is not drawn."""
    gone = _uids(name)[len(drawn) :]
    events = [(event, stale_s) for event in drawn]
    events += [(_withdrawal(uid), last_s) for last_s in _WITHDRAWN_STALE_S for uid in gone]
    events += [(_deletion(uid), stale_s) for uid in gone]
    return _dated(events, now_s)


def _dated(events: list[tuple[Element, float]], now_s: float) -> bytes:
    """Return events as XML. Each comes with how long it lasts."""
    now = format_time(now_s)
    for event, last_s in events:
        event.attrib.update(version="2.0", how="m-f", time=now, start=now, stale=format_time(now_s + last_s))
    return NOT_XML.sub("", "".join(tostring(event, "unicode") for event, _ in events)).encode()


def _greeting() -> Element:
    """OpenTAKServer takes a connection's first contact for the sender, and deletes it from every map when
    the connection ends. So the first is ours, in a type that no map draws."""
    event, detail = _event(_SENDER, _PONG, 0.0, 0.0, _UNKNOWN)
    SubElement(detail, "contact", callsign=_SENDER)
    return event


def _event(uid: str, kind: str, lat: float | None, lon: float | None, ce: str) -> tuple[Element, Element]:
    event = Element("event", uid=uid, type=kind)
    SubElement(event, "point", lat=f"{lat:.7f}", lon=f"{lon:.7f}", hae=_UNKNOWN, ce=ce, le=_UNKNOWN)
    return event, SubElement(event, "detail")


def _uids(name: str) -> tuple[str, str]:
    return f"soundfix-{name}", f"soundfix-{name}-ellipse"


def _remarks(alert: Alert) -> str:
    incident = alert.incident
    first, last = (format_time(time_s or 0.0) for time_s in (incident.first_time, incident.last_time))
    doubt = f", but its {alert.time_doubt}" if alert.time_doubt else ""
    place = (
        "The ellipse holds it 95% of the time." if incident.ellipse else "The circle is only a rough area."
    )
    return (
        f"Incident {incident.incident}. First heard {first}, last heard {last}{doubt}. {place} {alert.link}"
    )


def _marker(name: str, lat: float, lon: float, ce: str, title: str, remarks: str) -> Element:
    marker, detail = _event(_uids(name)[0], _MARKER, lat, lon, ce)
    SubElement(detail, "contact", callsign=f"{title} [{name}]")
    SubElement(detail, "remarks").text = remarks.strip()
    return marker


def _drawing(name: str, area: Area, title: str, remarks: str, colours: tuple[str, str]) -> list[Element]:
    """Return a marker and its ellipse."""
    ellipse_uid, ellipse = _uids(name)[1], area.ellipse
    marker = _marker(name, area.lat, area.lon, f"{ellipse.semi_major_m / SIGMAS_95:.1f}", title, remarks)
    outline, detail = _event(ellipse_uid, _ELLIPSE, area.lat, area.lon, _UNKNOWN)
    # ATAK reads these as whole axes.
    major, minor = f"{2 * ellipse.semi_major_m:.2f}", f"{2 * ellipse.semi_minor_m:.2f}"
    shape = SubElement(detail, "shape")
    SubElement(shape, "ellipse", major=major, minor=minor, angle=f"{ellipse.azimuth_deg:.1f}")
    SubElement(detail, "contact", callsign=f"Area of {name}")
    SubElement(detail, "strokeColor", value=colours[0])
    SubElement(detail, "fillColor", value=colours[1])
    return [marker, outline]


def _withdrawal(uid: str) -> Element:
    event, detail = _event(uid, _MARKER, *_NOWHERE, _UNKNOWN)
    SubElement(detail, "contact", callsign=f"RETRACTED {uid}")
    return event


def _deletion(uid: str) -> Element:
    event, detail = _event(f"{uid}-deleted", _DELETE, 0.0, 0.0, _UNKNOWN)
    SubElement(detail, "link", uid=uid, relation="none", type="none")
    SubElement(detail, "__forcedelete")
    return event
