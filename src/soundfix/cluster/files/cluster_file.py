"""The form of `cluster.json`. Every command that calls a site reads it, so this module imports little."""

import msgspec

from soundfix.store.settings import Role

CLUSTER_FILE = "cluster.json"


class NodeEntry(msgspec.Struct, omit_defaults=True):
    name: str
    url: str
    pid: int | None = None
    dir: str | None = None
    command: list[str] | None = None


class ClusterFile(msgspec.Struct):
    nodes: list[NodeEntry]
    tokens: dict[Role, str]
