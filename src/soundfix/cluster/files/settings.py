"""The settings file. Every node of a site reads the same one, and it holds no secret.

A path in it is relative to the file's folder. Every refusal names the key.
"""

import ipaddress
import re
import tomllib
from collections import Counter
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, field

from soundfix.calibrate.options import THERMOMETER_ERROR_C, CalibratorOptions
from soundfix.districts.options import DistrictOptions
from soundfix.formats.text import NOT_A_PATH
from soundfix.model.errors import InputError
from soundfix.site.balancing.loads import PartOptions
from soundfix.site.feed.incidents import ALERT_KINDS
from soundfix.store.ledger.senders import WHOLE_SITE_MAX_UNPLACED, ArrayNames, Quota

SETTINGS_FILE = "soundfix.toml"
WAITING_FILE = "restored/settings.msgpack"
"""What a restore has brought to a folder that has no nodes yet."""
LOOPBACK = "127.0.0.1"
S3 = "s3://"
HTTPS_FILES = ("https.pem", "https.key")
"""Where a new site keeps the certificate and the key that it is given."""

Port = Annotated[int, Meta(ge=1, le=65535)]
Name = Annotated[str, Meta(pattern=r"^[a-z][a-z0-9-]{0,31}\Z")]
Url = Annotated[str, Meta(pattern=r"^https?://[^\s/@]+(/\S*)?\Z")]
RadioServer = Literal["chirpstack", "things-stack"]
Host = Annotated[str, Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9.:_-]{0,252}\Z")]


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A table of the file."""


class NodeSettings(Section, frozen=True, kw_only=True):
    name: Name
    dir: Path
    host: Host = LOOPBACK
    replica: bool = True
    port: Port = 8401
    peer_port: Port = 8501
    etcd_port: Port = 8601
    etcd_peer_port: Port = 8701

    def address(self, port: int) -> str:
        return join_address(self.host, port)

    @property
    def bind_host(self) -> str:
        """Where to listen for other nodes. A machine's own name often resolves to its loopback address."""
        try:
            return str(ipaddress.ip_address(self.host))
        except ValueError:
            return LOOPBACK if self.host == "localhost" else "0.0.0.0"


class HttpSettings(Section, frozen=True):
    listen: Host = LOOPBACK
    certificate: Path | None = None
    key: Path | None = None
    plain: bool = False
    basemap: Path | None = None
    tiles: Path | None = None

    def __post_init__(self) -> None:
        if (self.certificate is None) != (self.key is None):
            raise ValueError("`certificate` and `key` must be given together")

    def chosen(self, listen: str | None = None, plain: bool = False) -> "HttpSettings":
        """Returns them with a command's options. Raises InputError for plain HTTP that was not chosen."""
        http = msgspec.structs.replace(self, listen=listen or self.listen, plain=plain or self.plain)
        if not (http.certificate or http.plain or _is_loopback(http.listen)):
            raise InputError(
                f"on {http.listen}, tokens and arrays' positions would cross the network in clear. If the "
                "network is private, or a proxy adds TLS, give --plain-http, or set `plain = true` under "
                f"[http] in {SETTINGS_FILE}. For HTTPS, set `certificate` and `key` there, or give a new "
                "site's `init` --https"
            )
        return http

    def url(self, host: str, port: int) -> str:
        return f"{'https' if self.certificate else 'http'}://{join_address(host, port)}"


class LogSettings(Section, frozen=True):
    etcd: str = "etcd"
    election_timeout_ms: Annotated[int, Meta(ge=100, le=10_000)] = 200
    keep_s: Annotated[float, Meta(gt=0, le=86_400)] = 60.0
    hold_s: Annotated[float, Meta(gt=0, le=86_400)] = 600.0
    take_vote_after_s: Annotated[float, Meta(gt=0)] = 600.0

    @property
    def election_timeout_s(self) -> float:
        return self.election_timeout_ms / 1000


class CalibrationSettings(Section, frozen=True):
    processes: Annotated[int, Meta(ge=1, le=256)] | None = None
    temperature_c: float | None = None
    speed_of_sound_mps: float | None = None
    humidity_percent: float = 0.0
    thermometer_error_c: float = THERMOMETER_ERROR_C
    dead_time_s: float | None = None
    true_clocks: bool = False
    left_handed: bool = False
    district_arrays: Annotated[int, Meta(ge=20, le=500_000)] = DistrictOptions().own_arrays
    district_margin_m: Annotated[float, Meta(ge=100, le=20_000)] = DistrictOptions().margin_m

    def __post_init__(self) -> None:
        try:
            self.options()
        except InputError as error:
            raise ValueError(str(error)) from None

    def districts(self) -> DistrictOptions:
        return DistrictOptions(self.district_arrays, self.district_margin_m)

    def options(self) -> CalibratorOptions:
        return CalibratorOptions(
            self.temperature_c,
            self.speed_of_sound_mps,
            self.humidity_percent,
            true_clocks=self.true_clocks,
            left_handed=self.left_handed,
            thermometer_error_c=self.thermometer_error_c,
            dead_time_s=self.dead_time_s,
        )


class PartsSettings(Section, frozen=True):
    load_hz: Annotated[float, Meta(ge=1, le=1e9)] = PartOptions().load_hz
    arrays: Annotated[int, Meta(ge=100)] = PartOptions().arrays
    settle_s: Annotated[float, Meta(ge=10, le=86_400)] = PartOptions().settle_s

    def options(self) -> PartOptions:
        return PartOptions(**msgspec.structs.asdict(self))


class TlsSettings(Section, frozen=True, kw_only=True):
    """A server elsewhere. Without `ca`, the machine's own authorities are trusted."""

    name: Name
    ca: Path | None = None
    certificate: Path | None = None
    key: Path | None = None
    server_name: Host | None = None
    """The name in the server's certificate, if that is not the one by which it is reached."""


class MqttSettings(TlsSettings, frozen=True, kw_only=True):
    host: Host
    port: Port | None = None
    tls: bool = True
    server: RadioServer
    topic: Annotated[str, Meta(pattern=r"^(([^/+#]*|\+)/)*([^/+#]+|\+|#)\Z")] | None = None
    username: str | None = None
    password_file: Path | None = None
    arrays: ArrayNames | None = None
    max_unplaced: Quota = WHOLE_SITE_MAX_UNPLACED
    copies: Annotated[int, Meta(ge=2)] | None = None
    """How many nodes get each uplink."""


Names = Annotated[tuple[str, ...], Meta(min_length=1)]


Topic = Literal["regions", "arrays", "devices", "nodes"]
Hours = Annotated[str, Meta(pattern=r"^([01]?\d|2[0-3]):[0-5]\d ?- ?([01]?\d|2[0-4]):[0-5]\d\Z")]
Limit = Annotated[int, Meta(ge=1)]


class ToolSettings(TlsSettings, frozen=True, kw_only=True):
    """What every `[[alerts]]` table may ask for."""

    kinds: tuple[str, ...] = ALERT_KINDS
    sections: Names | None = None
    hours: Hours | None = None
    max_ellipse_m: Annotated[float, Meta(gt=0)] | None = None
    min_confidence: Annotated[float, Meta(gt=0, le=0.99)] | None = None
    limit: Limit | None = None
    """How many incidents may be opened in ten minutes. Further ones are summed up in one message."""
    notices: tuple[Topic, ...] = ("regions",)

    def __post_init__(self) -> None:
        if not (self.kinds or self.notices):
            raise ValueError("with neither `kinds` nor `notices`, nothing would be sent")


class WebhookSettings(ToolSettings, frozen=True, kw_only=True, tag_field="tool", tag="webhook"):
    url: Url
    secret_file: Path


class EarthRangerSettings(ToolSettings, frozen=True, kw_only=True, tag_field="tool", tag="earthranger"):
    url: Url
    token_file: Path
    event_type: str = "soundfix_incident"


class CotSettings(ToolSettings, frozen=True, kw_only=True, tag_field="tool", tag="cot"):
    host: Host
    port: Port | None = None
    tls: bool = True
    stale_s: Annotated[float, Meta(ge=60, le=7 * 86_400)] = 4 * 3600.0
    api_url: Url | None = None
    """The server's web API, from which rangers' edits are read."""


class AppriseSettings(ToolSettings, frozen=True, kw_only=True, tag_field="tool", tag="apprise"):
    urls_file: Path
    limit: Limit | None = 10


AlertSettings = WebhookSettings | EarthRangerSettings | CotSettings | AppriseSettings


class SiteSettings(Section, frozen=True):
    sections: Path | None = None
    time_zone: str | None = None
    page_url: Url | None = None
    backup_days: Annotated[float, Meta(ge=0)] = 7.0
    """A newest backup that is older is a problem. With 0 it never is."""
    ping_url: Url | None = None
    """A monitor's, which is called every minute while the site takes reports."""


class BackupSettings(Section, frozen=True, kw_only=True):
    to: Annotated[str, Meta(min_length=1)]
    """A folder, or `s3://BUCKET/PREFIX`."""
    every_hours: Annotated[float, Meta(gt=0, le=8784)] = 24.0
    keep: Annotated[int, Meta(ge=1, le=1000)] = 14
    endpoint: Url | None = None
    region: Annotated[str, Meta(pattern=r"^[A-Za-z0-9-]+\Z")] = "us-east-1"
    credentials_file: Path | None = None
    max_mbit_s: Annotated[float, Meta(ge=0.01)] | None = None

    def __post_init__(self) -> None:
        if not NOT_A_PATH.match(self.to):
            if self.endpoint or self.credentials_file or self.max_mbit_s:
                raise ValueError(f"`endpoint`, `credentials_file` and `max_mbit_s` are only for {S3}")
        elif not re.fullmatch(S3 + r"[\w.-]+(/[^/]+)*/?", self.to):
            raise ValueError(f"backups go to a folder, or to {S3}BUCKET/PREFIX")
        elif self.credentials_file is None:
            raise ValueError(f"{S3} needs `credentials_file`")


class Settings(Section, frozen=True, kw_only=True):
    nodes: Annotated[list[NodeSettings], Meta(min_length=1)]
    keys: Path = Path("keys")
    http: HttpSettings = field(default_factory=HttpSettings)
    log: LogSettings = field(default_factory=LogSettings)
    calibration: CalibrationSettings = field(default_factory=CalibrationSettings)
    parts: PartsSettings = field(default_factory=PartsSettings)
    site: SiteSettings = field(default_factory=SiteSettings)
    backups: BackupSettings | None = None
    mqtt: tuple[MqttSettings, ...] = ()
    alerts: tuple[AlertSettings, ...] = ()

    def __post_init__(self) -> None:
        if not self.embedded and len(self.replicas) not in (3, 5):
            raise ValueError(f"`nodes` must be one node, or have 3 or 5 replicas, not {len(self.replicas)}")
        _refuse_repeats("name", [node.name for node in self.nodes])
        _refuse_repeats("dir", [f"{node.dir} on {node.host}" for node in self.nodes])
        _refuse_repeats("port", [node.address(port) for node in self.nodes for port in _ports(node)])
        _refuse_repeats("name", [broker.name for broker in self.mqtt], "mqtt")
        _refuse_repeats("name", [tool.name for tool in self.alerts], "alerts")

    @property
    def embedded(self) -> bool:
        return len(self.nodes) == 1

    @property
    def replicas(self) -> list[NodeSettings]:
        return [node for node in self.nodes if node.replica or self.embedded]

    def node(self, name: str) -> NodeSettings:
        for node in self.nodes:
            if node.name == name:
                return node
        raise InputError(f"the settings have no node {name!r}, only {', '.join(n.name for n in self.nodes)}")


def load_settings(path: Path, table: dict[str, Any] | None = None) -> Settings:
    """`table` stands in for what the file holds."""
    folder = path.absolute().parent

    def decode_path(kind: type, value: object) -> Path:
        if kind is not Path or not isinstance(value, str):
            raise TypeError("Expected a path")
        return folder / value

    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig")) if table is None else table
        return msgspec.convert({"keys": "keys", **table}, Settings, dec_hook=decode_path)
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {re.sub(r'`[$][.]', '`', str(error))}") from error


def has_nodes(site_dir: Path) -> bool:
    """Whether a folder has settings, other than those that a restore leaves for `up` or `init` to finish."""
    try:
        table = tomllib.loads((site_dir / SETTINGS_FILE).read_text(encoding="utf-8-sig"))
    except FileNotFoundError:
        return False
    except ValueError:
        return True  # `load_settings` says what is wrong.
    return "nodes" in table or not (site_dir / WAITING_FILE).exists()


def settings_in(site_dir: Path) -> Settings | None:
    """Returns a folder's settings, if it `has_nodes`."""
    return load_settings(site_dir / SETTINGS_FILE) if has_nodes(site_dir) else None


def render_settings(nodes: list[NodeSettings], http: HttpSettings | None = None) -> str:
    """Returns a settings file for these nodes, with every default shown and explained."""
    log, http = LogSettings(), http or HttpSettings()
    unless_https, unless_plain = ("" if is_set else "# " for is_set in (http.certificate, http.plain))
    head = f"""\
# Settings of one soundfix site. Every node reads the same file, when it starts.
# A path is relative to this file. A line that is commented out shows the default.

# The folder with the site's certificates, this node's key, and the hashes of the first tokens.
# keys = "keys"

[http]
# The address on which nodes answer clients. "0.0.0.0" is every IPv4 address of the machine.
listen = {_toml(http.listen)}
# PEM files. With them clients use HTTPS, and without them HTTP.
{unless_https}certificate = "{HTTPS_FILES[0]}"
{unless_https}key = "{HTTPS_FILES[1]}"
# Whether HTTP without TLS may be served beyond this machine. Tokens then cross the network in clear.
{unless_plain}plain = {_toml(http.plain)}
# A GeoJSON file of tracks, rivers and borders, drawn under the map page.
# basemap = "basemap.geojson"
# An MBTiles or PMTiles file, drawn under that. Backups leave it out.
# tiles = "basemap.pmtiles"

[log]
# The etcd program: a name on PATH, or an absolute path. A site of one node needs none.
# etcd = "{log.etcd}"
# How long a silent leader is waited for, at least. The feed stalls for up to twice this when it fails.
# The nodes lengthen it by themselves while links or disks are slow.
# election_timeout_ms = {log.election_timeout_ms}
# How much archived history etcd keeps. A node that was away for longer copies another's archive.
# keep_s = {log.keep_s}
# How much it keeps for a node that is alive but behind, on top of the time that copying an archive takes.
# hold_s = {log.hold_s}
# A replica that is silent for this long has no vote until it returns, so that no restart waits for it.
# Another node takes its place, if the site has one with etcd and room for all of history.
# take_vote_after_s = {log.take_vote_after_s}

[calibration]
# Processes among which the calibrating node shares its regions. By default, 1 to 4 by the site's size.
# processes = 4
# If no array has a thermometer, either of these gives true metres: the air as the site first calibrates.
# temperature_c = 15.0
# speed_of_sound_mps = 340.3
# The usual relative humidity. Without it or ties, a warm, damp site's map is up to 0.5% too small.
# humidity_percent = 80
# The most by which the thermometers may all be wrong. For shaded ones in open air, 1 narrows untied ellipses.
# thermometer_error_c = 15.0
# How long the detectors are deaf after a report, if that is long. A quiet site then locates more of a volley.
# dead_time_s = 1.0
# Whether the arrays' clocks are right, as by GPS. That sharpens the first shots on a map from ties.
# true_clocks = false
# Whether the arrays' axes are left-handed. Without it, their ties are set aside as the map's mirror image.
# left_handed = false

[site]
# A GeoJSON, KML or KMZ file of named polygons, such as rangers' beats. Alerts and tokens can ask for them.
# sections = "sections.geojson"
# For the `hours` of alerts, and for the times in messages.
# time_zone = "Europe/London"
# Where rangers' phones reach the map page, for the link in each alert. By default, the first node.
# page_url = "https://soundfix.example.org"
# A newest backup that is older than this is a problem. With 0 it never is.
# backup_days = 7
# Called every minute while the site takes reports, so that a monitor can tell you when it is down.
# ping_url = "https://hc-ping.com/your-uuid"

# Backups that the site stores by itself. There are none until this is added: see docs/storage.md.
# [backups]
# to = "s3://bucket/soundfix"  # or a folder
# endpoint = "https://s3.example.org"
# credentials_file = "s3.key"  # ID:SECRET
# every_hours = 24
# keep = 14

# A LoRaWAN server's MQTT broker, to take uplinks from. There is none until one is added: see docs/radios.md.
# [[mqtt]]
# name = "forest"
# server = "chirpstack"  # or "things-stack"
# host = "lorawan.example.org"
# username = "soundfix"
# password_file = "mqtt.password"

# A rangers' tool, to send incidents to. Nothing is sent until one is added: see docs/ranger-tools.md.
# [[alerts]]
# name = "control-room"
# tool = "webhook"  # or "earthranger", "cot", or "apprise" for SMS, mail and push
# url = "https://alerts.example.org/soundfix"
# secret_file = "control-room.secret"

# One node, or three or five replicas with any number of further nodes, which work, serve and are spares.
# `host` is where the other nodes reach it, and `dir` holds its data. Clients use `port`.
# The other three ports carry only mutual TLS between nodes.
"""
    tables = (
        "[[nodes]]\n"
        + "".join(f"{key} = {_toml(value)}\n" for key, value in msgspec.structs.asdict(n).items())
        for n in nodes
    )
    return head + "\n".join(tables)


def render_table(table: dict[str, Any]) -> str:
    """Returns a settings file that reads as this table."""
    plain, sections = [], []
    for name, content in table.items():
        if isinstance(content, dict):
            sections.append(f"\n[{name}]\n{render_table(content)}")
        elif content and isinstance(content, list) and isinstance(content[0], dict):
            sections += [f"\n[[{name}]]\n{render_table(each)}" for each in content]
        else:
            plain.append(f"{name} = {_toml(content)}\n")
    return "".join(plain + sections)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _toml(value: object) -> str:
    # JSON's strings, integers and booleans are also TOML's.
    return msgspec.json.encode(value, enc_hook=str).decode()


def _ports(node: NodeSettings) -> list[int]:
    return [node.port, node.peer_port, node.etcd_port, node.etcd_peer_port]


def _refuse_repeats(key: str, values: list[str], table: str = "nodes") -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise ValueError(f"`{table}` use the {key} {value} twice")
