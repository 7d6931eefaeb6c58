"""The JSON in which each LoRaWAN server sends an uplink.

The radio's metadata gives hints: a time, the rate, the gateways and the battery. A faulty one is left out.
"""

import functools
import math
import time
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from soundfix.cluster.files.settings import RadioServer
from soundfix.formats.frames import PORT, count_reports, is_recent_frame
from soundfix.formats.times import parse_time
from soundfix.model.errors import DeviceError, InputError

MAX_UPLINK_BYTES = 256 << 10

_NAME_LENGTH = 64
_FRAMING_BYTES = 13  # LoRaWAN's header, port and check
_LOW_RATE_SYMBOL_S = 0.016  # A symbol that is longer carries two bits fewer.
_MOST_AIRTIME_S = 15.0
_Name = Annotated[str, Meta(min_length=1, max_length=_NAME_LENGTH)]
_Frame = Annotated[bytes, Meta(max_length=256)]


class _Uplink(msgspec.Struct):
    device: str
    port: int
    frame: bytes
    encrypted: bool
    """A server that does not decrypt a payload names its key instead. Its bytes would pass for a frame."""
    stamp: Any
    """When the network server received it, by its own clock. It is a hint, so it may be anything."""
    gateways: tuple[str, ...]
    battery_percent: float | None
    airtime_s: float


class Opened(NamedTuple):
    """An uplink on our port."""

    array: str
    frame: bytes
    stamped_s: float | None
    """When its network server received it, by that server's clock, if it says."""
    gateways: tuple[str, ...]
    """Those that received it, the one with the strongest signal first."""
    battery_percent: float | None
    airtime_s: float
    """How long it was on the air, or 0 if that is not known. The server has it only afterwards."""


class BatteryLevel(NamedTuple):
    """From a message that has no reports, such as ChirpStack's `status` event."""

    array: str
    percent: float


class _ChirpStackDevice(msgspec.Struct, rename="camel"):
    dev_eui: _Name


class _ChirpStackEvent(msgspec.Struct, rename="camel"):
    device_info: _ChirpStackDevice
    f_port: int = 0
    data: _Frame = b""
    join_server_context: dict[str, Any] | None = None
    rx_info: Any = None
    tx_info: Any = None
    battery_level: Any = None
    battery_level_unavailable: Any = False
    external_power_source: Any = False


class _ThingsDevice(msgspec.Struct):
    device_id: _Name | None = None
    dev_eui: _Name | None = None


class _ThingsUplink(msgspec.Struct):
    f_port: int = 0
    frm_payload: _Frame = b""
    app_s_key: dict[str, Any] | None = None
    received_at: Any = None
    rx_metadata: Any = None
    settings: Any = None
    consumed_airtime: Any = None
    last_battery_percentage: Any = None


class _ThingsMessage(msgspec.Struct):
    end_device_ids: _ThingsDevice
    uplink_message: _ThingsUplink = msgspec.field(default_factory=_ThingsUplink)


def _field(value: Any, name: str) -> Any:
    """Return a field of what should be a JSON object, or None."""
    return value.get(name) if type(value) is dict else None


def _percent(value: Any) -> float | None:
    return float(value) if type(value) in (int, float) and 0 <= value <= 100 else None


def _gateways(receptions: Any, *path_to_name: str) -> tuple[str, ...]:
    signals_dbm = {}
    for each in receptions if type(receptions) is list else ():
        name, signal_dbm = functools.reduce(_field, path_to_name, each), _field(each, "rssi")
        if type(name) is str and 0 < len(name) <= _NAME_LENGTH:
            signals_dbm[name] = signal_dbm if signal_dbm and type(signal_dbm) in (int, float) else -math.inf
    return tuple(sorted(signals_dbm, key=signals_dbm.__getitem__, reverse=True))


def _airtime_s(num_bytes: int, factor: Any, bandwidth_hz: Any, coding_rate: Any) -> float:
    """Return a LoRa frame's time on the air, by Semtech's formula, or 0. A rate is as `4/5` or `CR_4_5`."""
    if not (type(factor) is type(bandwidth_hz) is int and 5 <= factor <= 12 and 7000 < bandwidth_hz < 2e6):
        return 0.0
    symbol_s = (1 << factor) / bandwidth_hz
    num_bits = 8 * (num_bytes + _FRAMING_BYTES) - 4 * factor + 44
    num_blocks = math.ceil(num_bits / (4 * (factor - 2 * (symbol_s > _LOW_RATE_SYMBOL_S))))
    block_symbols = int(last) if (last := str(coding_rate)[-1:]) in ("6", "7", "8") else 5
    # The preamble has 12.25 symbols, and the header 8.
    return (20.25 + num_blocks * block_symbols) * symbol_s


def _duration_s(text: Any) -> float:
    """Read a duration such as `0.061696s`, or return 0."""
    try:
        return seconds if 0 < (seconds := float(text.removesuffix("s"))) < _MOST_AIRTIME_S else 0.0
    except (AttributeError, ValueError):
        return 0.0


_decode_chirpstack = msgspec.json.Decoder(_ChirpStackEvent).decode
_decode_things_stack = msgspec.json.Decoder(_ThingsMessage).decode


def _open_chirpstack(body: bytes) -> _Uplink:
    event = _decode_chirpstack(body)
    device, is_encrypted = event.device_info.dev_eui, bool(event.join_server_context)
    # The event's own `time` may be by a gateway's clock, and each gateway has another.
    stamp = _field(event.rx_info[0], "nsTime") if event.rx_info and type(event.rx_info) is list else None
    gateways = _gateways(event.rx_info, "gatewayId")
    has_battery = not (event.battery_level_unavailable or event.external_power_source)
    battery = _percent(event.battery_level) if has_battery else None
    rate = _field(_field(event.tx_info, "modulation"), "lora")
    airtime_s = _airtime_s(
        len(event.data), *(_field(rate, key) for key in ("spreadingFactor", "bandwidth", "codeRate"))
    )
    return _Uplink(device, event.f_port, event.data, is_encrypted, stamp, gateways, battery, airtime_s)


def _open_things_stack(body: bytes) -> _Uplink:
    message = _decode_things_stack(body)
    device, uplink = message.end_device_ids, message.uplink_message
    if not (name := device.dev_eui or device.device_id):
        raise msgspec.ValidationError("`end_device_ids` has neither `dev_eui` nor `device_id`")
    gateways = _gateways(uplink.rx_metadata, "gateway_ids", "gateway_id")
    battery = _percent(_field(uplink.last_battery_percentage, "value"))
    is_encrypted, rate = bool(uplink.app_s_key), _field(_field(uplink.settings, "data_rate"), "lora")
    # The server's own figure also covers MAC commands, and modulations other than LoRa.
    airtime_s = _duration_s(uplink.consumed_airtime) or _airtime_s(
        len(uplink.frm_payload),
        *(_field(rate, key) for key in ("spreading_factor", "bandwidth", "coding_rate")),
    )
    return _Uplink(
        name,
        uplink.f_port,
        uplink.frm_payload,
        is_encrypted,
        uplink.received_at,
        gateways,
        battery,
        airtime_s,
    )


_OPENERS: dict[RadioServer, Callable[[bytes], _Uplink]] = {
    "chirpstack": _open_chirpstack,
    "things-stack": _open_things_stack,
}


def read_uplink(server: RadioServer, body: bytes) -> Opened | BatteryLevel | None:
    """Return a message's uplink on our port, whose frame is valid, or else any battery level in it."""
    if len(body) > MAX_UPLINK_BYTES:
        raise InputError(f"the message is larger than {MAX_UPLINK_BYTES} bytes")
    try:
        uplink = _OPENERS[server](body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"this is not the JSON that {server} sends: {error}") from None
    # One server writes an EUI in capitals and the other does not.
    array = uplink.device.lower()[:64]
    if uplink.port != PORT:
        if is_recent_frame(uplink.frame, time.time()):
            raise DeviceError(array, f"it sends reports on port {uplink.port}, and only port {PORT} is read")
        return None if uplink.battery_percent is None else BatteryLevel(array, uplink.battery_percent)
    if uplink.encrypted:
        raise DeviceError(
            array, f"the payload is still encrypted: {server} must have the AppSKey, and use it"
        )
    try:
        count_reports(uplink.frame)
    except InputError as error:
        raise DeviceError(array, str(error)) from None
    try:
        stamped_s = None if uplink.stamp is None else parse_time(str(uplink.stamp))
    except InputError:
        stamped_s = None
    return Opened(array, uplink.frame, stamped_s, uplink.gateways, uplink.battery_percent, uplink.airtime_s)
