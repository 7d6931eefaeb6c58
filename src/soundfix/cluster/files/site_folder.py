"""A site's own folder: its settings, its keys and `cluster.json`. No node's data folder holds any of them."""

import contextlib
import os
import shutil
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from soundfix.cluster.files.carried import named_files, note_edits, put_back_waiting
from soundfix.cluster.files.keys import FIRST_TOKENS_FILE, certify, identity_of, save_first_tokens
from soundfix.cluster.files.origin import ARCHIVE_FILE, ETCD_FOLDER, write_durably
from soundfix.cluster.files.settings import (
    HTTPS_FILES,
    SETTINGS_FILE,
    HttpSettings,
    NodeSettings,
    Settings,
    load_settings,
    render_settings,
)
from soundfix.model.errors import InputError
from soundfix.store.ledger.settings import Role, new_secret

CLUSTER_FILE = "cluster.json"
MACHINES_FOLDER = "machines"
FIRST_NODE = "n1"
"""In a site that has no settings yet, the folder of a restored history."""
# Where `cluster.json` waits while `up` starts, so that nobody takes the last run's for a sign of readiness.
_WITHDRAWN_FILE = "cluster.json.starting"
_ROLES: tuple[Role, ...] = ("device", "viewer", "admin")


class NodeEntry(msgspec.Struct, omit_defaults=True):
    name: str
    url: str
    pid: int | None = None
    dir: str | None = None
    command: list[str] | None = None


class ClusterFile(msgspec.Struct):
    nodes: list[NodeEntry]
    tokens: dict[Role, str]


def count_replicas(num_nodes: int, asked: int | None) -> int:
    if num_nodes == 2:
        raise InputError("two nodes cannot outvote a failure: run one, or three or more")
    replicas = asked or max(count for count in (1, 3, 5) if count <= num_nodes)
    if replicas > num_nodes:
        raise InputError(f"{replicas} replicas need at least {replicas} nodes")
    return replicas


def create_settings(site_dir: Path, nodes: list[NodeSettings], http: HttpSettings) -> None:
    path, restored = site_dir / SETTINGS_FILE, site_dir / FIRST_NODE
    is_used = any((site_dir / node.dir).resolve() == restored.resolve() for node in nodes if node.replica)
    if not is_used and any(restored.rglob(ARCHIVE_FILE)):
        raise InputError(
            f"{restored} holds a restored history, and these nodes would start without it. Give --data "
            f"{site_dir} to run here. For other machines, run `init` in an empty folder, copy its folders "
            "out, and then run `restore` on one of them"
        )
    named = {(site_dir / node.dir).resolve() for node in nodes}
    left_out = [each for each in site_dir.glob(f"n*/{ARCHIVE_FILE}") if each.parent.resolve() not in named]
    if left_out or (len(nodes) == 1 and (restored / ETCD_FOLDER).exists()):
        raise InputError(
            f"{site_dir} has the data of a site of more nodes, but no {SETTINGS_FILE}. Put that file back, "
            "or ask for as many nodes as the site had: fewer would start without what only the others hold"
        )
    if http.certificate and http.key:
        for name, given in zip(HTTPS_FILES, (http.certificate, http.key), strict=True):
            write_durably(site_dir / name, given.read_bytes())
    text = render_settings(nodes, http)
    note_edits(site_dir, {"nodes": tomllib.loads(text)["nodes"]})
    write_durably(path, text.encode())
    try:
        load_settings(path)
    except InputError:
        path.unlink()
        raise


def prepare_site(site_dir: Path) -> tuple[Settings, ClusterFile]:
    """Makes whatever keys the settings need, and withdraws `cluster.json` until `publish`.

    First tokens are made if the file that held them is gone. Earlier ones stay valid until they are revoked.
    """
    put_back_waiting(site_dir)
    settings = load_settings(site_dir / SETTINGS_FILE)
    certify(settings.keys, settings.nodes)
    withdrawn = site_dir / _WITHDRAWN_FILE
    if (site_dir / CLUSTER_FILE).exists():
        (site_dir / CLUSTER_FILE).replace(withdrawn)
    if not withdrawn.exists():
        write_durably(withdrawn, _encode(ClusterFile([], {role: new_secret() for role in _ROLES})))
    cluster = _decode(withdrawn)
    save_first_tokens(settings.keys, cluster.tokens)
    return settings, cluster


@contextlib.contextmanager
def keeping_cluster_file(site_dir: Path) -> Iterator[None]:
    """Puts back a `cluster.json` that the block withdraws and does not publish. Its nodes may be running."""
    path, withdrawn = site_dir / CLUSTER_FILE, site_dir / _WITHDRAWN_FILE
    was_published = path.exists()
    try:
        yield
    finally:
        if was_published and withdrawn.exists() and not path.exists():
            withdrawn.replace(path)


def renew_first_tokens(site_dir: Path, settings: Settings, secrets: Mapping[Role, str]) -> bool:
    """Puts these in the place of the folder's first tokens. Returns whether it is one that keeps secrets."""
    for path in (site_dir / CLUSTER_FILE, site_dir / _WITHDRAWN_FILE):
        if path.exists():
            cluster = _decode(path)
            cluster.tokens.update(secrets)
            save_first_tokens(settings.keys, cluster.tokens)
            write_durably(path, _encode(cluster))
            return True
    return False


def publish(site_dir: Path, cluster: ClusterFile) -> None:
    write_durably(site_dir / CLUSTER_FILE, _encode(cluster))
    (site_dir / _WITHDRAWN_FILE).unlink()


def write_machine_folders(site_dir: Path, settings: Settings) -> Sequence[Path]:
    """Gives each node a folder with the settings, the files beside them that they name, and its own key."""
    folders, files = [], {Path(os.path.normpath(path)) for path in named_files(settings).values()}
    site_dir = Path(os.path.normpath(site_dir))
    for node in settings.nodes:
        folder = site_dir / MACHINES_FOLDER / node.name
        keys = folder / settings.keys.name
        keys.mkdir(mode=0o700, parents=True, exist_ok=True)
        identity = identity_of(settings.keys, node.name)
        shutil.copy(site_dir / SETTINGS_FILE, folder)
        for path in files:
            if path.is_relative_to(site_dir) and path.is_file():
                (copy := folder / path.relative_to(site_dir)).parent.mkdir(parents=True, exist_ok=True)
                write_durably(copy, path.read_bytes())
        for path in (
            identity.authority,
            identity.certificate,
            identity.key,
            settings.keys / FIRST_TOKENS_FILE,
        ):
            shutil.copy(path, keys)
        folders.append(folder)
    return folders


def _decode(path: Path) -> ClusterFile:
    try:
        return msgspec.json.decode(path.read_bytes(), type=ClusterFile)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}. Delete it to get new first tokens") from error


def _encode(cluster: ClusterFile) -> bytes:
    return msgspec.json.format(msgspec.json.encode(cluster)) + b"\n"
