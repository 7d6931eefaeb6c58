"""The devices whose reports are refused or are of little use, each with the cause.

Most firmware ignores what a server answers, and a radio server passes no answer on. So a node notes each
such device, logs it once, and shares its list through the log, from where any node can show the operator all.
"""

import logging
import time

import msgspec

from soundfix.cluster.service import Service

KEPT_S = 86_400.0
"""A device is listed for this long after it last showed a fault."""
_PREFIX = "device-faults/"
_MAX_NAMED = 100  # One node's list must fit one record. Further devices are listed by their sender alone.
_MAX_CAUSE_CHARACTERS = 200
_SHARE_AGAIN_S = 300.0  # A fault that goes on is written to the log no more often than this.

_logger = logging.getLogger(__name__)


class DeviceFault(msgspec.Struct, kw_only=True):
    """One device's fault, as it last showed."""

    sender: str
    """A token's id, or `mqtt/NAME`. It is empty if the token is unknown."""
    array: str | None
    """Null if the name could not be read."""
    lost: bool
    """Whether reports are lost by it. If not, it costs only a hint."""
    cause: str
    first: float
    last: float

    @property
    def key(self) -> tuple[str, str | None, bool]:
        return self.sender, self.array, self.lost

    @property
    def device(self) -> str:
        """Which it is, in words."""
        name = "a device" if self.array is None else f"array {self.array!r}"
        return f"{name} of {self.sender}" if self.sender else name


class DeviceFaults:
    """One node's list. Its times are the machine's monotonic ones until they are shared."""

    def __init__(self) -> None:
        self._faults: dict[tuple[str, str | None, bool], DeviceFault] = {}

    def note(self, sender: str, array: str | None, cause: str, *, lost: bool = True) -> None:
        """A device has shown a fault."""
        now_s, cause = time.monotonic(), cause.encode(errors="replace").decode()[:_MAX_CAUSE_CHARACTERS]
        if len(self._faults) >= _MAX_NAMED and (sender, array, lost) not in self._faults:
            array = None
        new = DeviceFault(sender=sender, array=array, lost=lost, cause=cause, first=now_s, last=now_s)
        fault = self._faults.setdefault(new.key, new)
        fault.cause, fault.last = cause, now_s
        if fault is new:
            _logger.warning("%s %s: %r", new.device, "loses reports" if lost else "has a faulty hint", cause)

    async def share(self, service: Service) -> None:
        """Add to what the log has of this node's list, if there is anything new. Raises `Unavailable`."""
        monotonic_s, now_s = time.monotonic(), service.now_s()
        self._faults = {key: each for key, each in self._faults.items() if each.last > monotonic_s - KEPT_S}
        if not self._faults:
            return
        shared = _recent(service.known_values(_PREFIX + service.name).get(_PREFIX + service.name), now_s)
        merged, is_news = {fault.key: fault for fault in shared}, False
        for key, own in self._faults.items():
            first_s, last_s = (round(time_s + now_s - monotonic_s, 1) for time_s in (own.first, own.last))
            old = merged.get(key)
            if old is None or last_s > old.last + _SHARE_AGAIN_S:
                merged[key] = msgspec.structs.replace(own, first=old.first if old else first_s, last=last_s)
                is_news = True
        if is_news:
            newest = sorted(merged.values(), key=lambda fault: -fault.last)[: 2 * _MAX_NAMED]
            await service.share_value(_PREFIX + service.name, msgspec.msgpack.encode(newest))


def site_device_faults(service: Service) -> list[DeviceFault]:
    """Return the faults that any node has shared, those that lose reports first."""
    shared = [
        fault for value in service.known_values(_PREFIX).values() for fault in _recent(value, service.now_s())
    ]
    merged: dict[object, DeviceFault] = {}
    for fault in sorted(shared, key=lambda fault: fault.last):
        fault.first = min(fault.first, merged.get(fault.key, fault).first)
        merged[fault.key] = fault
    return sorted(merged.values(), key=lambda fault: (not fault.lost, fault.sender, fault.array or ""))


def _recent(value: bytes | None, now_s: float) -> list[DeviceFault]:
    faults = msgspec.msgpack.decode(value, type=list[DeviceFault]) if value else []
    return [fault for fault in faults if fault.last > now_s - KEPT_S]
