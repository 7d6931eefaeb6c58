"""`soundfix init`: the settings, certificates and first tokens of a site on several machines."""

from pathlib import Path

import click

from soundfix.cli import options
from soundfix.cli.options import LocalPath
from soundfix.cluster.files import site_folder
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.settings import (
    LOOPBACK,
    SETTINGS_FILE,
    HttpSettings,
    NodeSettings,
    has_nodes,
)
from soundfix.model.errors import InputError

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command()
@click.argument("site_dir", metavar="DIR", type=LocalPath(file_okay=False))
@click.argument("hosts", metavar="[HOST]...", nargs=-1)
@click.option("--replicas", type=click.Choice([3, 5]), help="By default 5 if there are that many hosts.")
@click.option("--listen", default=LOOPBACK, show_default=True, help="Where nodes answer clients.")
@click.option(
    "--data",
    type=click.Path(path_type=Path),
    default="/var/lib/soundfix",
    show_default=True,
    help="The folder, on each machine, in which its node's data folder is made.",
)
@click.option(
    "--https",
    type=(_FILE, _FILE),
    metavar="CERTIFICATE KEY",
    help="PEM files, with which clients use HTTPS. They are copied to each machine.",
)
@options.plain_http
def init(
    site_dir: Path,
    hosts: tuple[str, ...],
    replicas: int | None,
    listen: str,
    data: Path,
    https: tuple[Path, Path] | None,
    plain_http: bool,
) -> None:
    """Make the files for a site with a node on each HOST, named n1, n2 and so on.

    Copy DIR/machines/NAME to that node's machine. Keep DIR itself private: it has the first tokens, and
    the key that admits new nodes. After editing DIR/soundfix.toml, run this again with no HOST.
    """
    site_dir = site_dir.absolute()
    with locked(site_dir):
        exists = has_nodes(site_dir)
        if exists and (hosts or https or plain_http):
            raise InputError(
                f"{site_dir} has a site already: edit its {SETTINGS_FILE}, and give no HOST or option"
            )
        if not exists and not hosts:
            raise click.UsageError("a new site needs a HOST for each node")
        if hosts:
            num_replicas = site_folder.count_replicas(len(hosts), replicas)
            http = HttpSettings(listen, *https or ()).chosen(plain=plain_http)
            site_folder.create_settings(site_dir, _lay_out(hosts, num_replicas, data), http)
        settings, cluster = site_folder.prepare_site(site_dir)
        cluster.nodes = [
            site_folder.NodeEntry(node.name, settings.http.url(node.host, node.port))
            for node in settings.nodes
        ]
        site_folder.publish(site_dir, cluster)
        for node, folder in zip(
            settings.nodes, site_folder.write_machine_folders(site_dir, settings), strict=True
        ):
            click.echo(f"Copy {folder} to {node.host}, and run there:")
            click.echo(f"  soundfix node --settings {folder.name}/{SETTINGS_FILE} --name {node.name}")
        click.echo(f"The tokens are in {site_dir / site_folder.CLUSTER_FILE}")


def _lay_out(hosts: tuple[str, ...], num_replicas: int, data: Path) -> list[NodeSettings]:
    nodes = []
    usual = NodeSettings(name="n", dir=data)
    for index, host in enumerate(hosts):
        # Nodes that share a machine cannot share ports.
        shift = hosts[:index].count(host)
        node = NodeSettings(
            name=f"n{index + 1}",
            dir=data / f"n{index + 1}",
            host=host,
            replica=index < num_replicas,
            port=usual.port + shift,
            peer_port=usual.peer_port + shift,
            etcd_port=usual.etcd_port + shift,
            etcd_peer_port=usual.etcd_peer_port + shift,
        )
        nodes.append(node)
    return nodes
