"""A site under test, as its folder describes it, and which of its nodes hold the roles."""

import contextlib
import json
import re
import ssl
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from http.client import HTTPException
from pathlib import Path

ROLES = ("etcd", "leader", "calibrator")
_ASK_TIMEOUT_S = 0.5


@dataclass(frozen=True)
class Site:
    folder: Path
    urls: dict[str, str]
    tokens: dict[str, str]
    settings: dict[str, dict]
    """Each node's table of the settings file."""

    @classmethod
    def load(cls, folder: Path) -> "Site":
        """Read a folder made by `soundfix up` or `soundfix init`."""
        cluster = json.loads((folder / "cluster.json").read_text())
        tables = tomllib.loads((folder / "soundfix.toml").read_text())["nodes"]
        urls = {node["name"]: node["url"] for node in cluster["nodes"]}
        return cls(folder, urls, cluster["tokens"], {table["name"]: table for table in tables})

    @property
    def names(self) -> list[str]:
        return list(self.urls)

    def without(self, names: set[str]) -> "Site":
        return replace(self, urls={name: url for name, url in self.urls.items() if name not in names})

    def bearer(self, role: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[role]}"}

    def after(self, name: str, steps: int = 1) -> str:
        """Return the node that is this many further round the ring."""
        return self.names[(self.names.index(name) + steps) % len(self.urls)]

    def holders(self) -> dict[str, str]:
        """Return the node in each role that has one, by the node's own word."""
        with ThreadPoolExecutor() as pool:
            held = pool.map(self._roles_of, self.names)
            return {role: name for name, roles in zip(self.names, held, strict=True) for role in roles}

    def is_ready(self, name: str) -> bool:
        with contextlib.suppress(OSError, HTTPException):
            return bool(_fetch(f"{self.urls[name]}/readyz", {}))
        return False

    def seats(self) -> dict[str, str]:
        """Return the holder of each seat that has one, by the node's own word."""
        with ThreadPoolExecutor() as pool:
            held = pool.map(self._seats_of, self.names)
            return {seat: name for name, seats in zip(self.names, held, strict=True) for seat in seats}

    def aims(self) -> dict[str, str]:
        """Return the `holders`, and as `part` and `district` those of the seats with the highest numbers."""
        seats = self.seats()
        rising = sorted(seats, key=lambda seat: (len(seat), seat))
        return {seat.partition("/")[0]: seats[seat] for seat in rising} | self.holders()

    def _seats_of(self, name: str) -> list[str]:
        with contextlib.suppress(OSError, HTTPException):
            metrics = _fetch(f"{self.urls[name]}/metrics", self.bearer("viewer")).decode()
            return re.findall(r'\nsoundfix_seat\{seat="(\S+)"\} 1', metrics)
        return []

    def _roles_of(self, name: str) -> list[str]:
        roles, table, keys = [], self.settings[name], self.folder / "keys"
        tls = ssl.create_default_context(cafile=keys / "site.authority.pem")
        tls.load_cert_chain(keys / f"{name}.pem", keys / f"{name}.key")
        with contextlib.suppress(OSError, HTTPException):
            nodes = json.loads(_fetch(f"{self.urls[name]}/v1/nodes", self.bearer("viewer")))["nodes"]
            roles += [role for node in nodes if node["name"] == name for role in node["roles"]]
            metrics = _fetch(f"https://{table['host']}:{table['etcd_port']}/metrics", {}, tls)
            roles += ["etcd"] * (b"\netcd_server_is_leader 1" in metrics)
        return roles


def _fetch(url: str, headers: dict[str, str], tls: ssl.SSLContext | None = None) -> bytes:
    direct = urllib.request.OpenerDirector()
    for handler in (urllib.request.HTTPHandler(), urllib.request.HTTPSHandler(context=tls)):
        direct.add_handler(handler)
    with direct.open(urllib.request.Request(url, headers=headers), timeout=_ASK_TIMEOUT_S) as answer:
        if answer.status != 200:
            raise HTTPException(answer.status)
        return answer.read()
