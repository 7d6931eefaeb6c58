"""Settings, keys and ports: what `init` and `up` make, and what they refuse."""

import asyncio
import contextlib
import json
import ssl
import sys
from datetime import UTC, datetime, timedelta

import aiohttp
import pytest
from click.testing import CliRunner
from cryptography import x509

from bench.replicas import replicas
from soundfix.cli.main import main
from soundfix.cluster import launcher
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.keys import certify, identity_of, tls_context
from soundfix.cluster.files.origin import Origin, declare_origin, load_origin
from soundfix.cluster.files.settings import LOOPBACK, LogSettings, load_settings
from soundfix.cluster.files.site_folder import NodeEntry
from soundfix.cluster.ports import Ports, listen, private_ports
from soundfix.cluster.quorum.etcd_member import find_etcd
from soundfix.model.errors import InputError
from tests.support.cluster.logs import within_deadline

HOSTS = ["192.0.2.1", "192.0.2.2", "third.example"]


def run(*arguments, **options):
    return CliRunner().invoke(main, [str(argument) for argument in arguments], **options)


@pytest.fixture
def site(tmp_path):
    assert run("init", tmp_path, *HOSTS).exit_code == 0
    return tmp_path


def test_a_machine_gets_its_own_key_and_no_other_secret(site):
    machine = site / "machines" / "n2"
    settings = load_settings(machine / "soundfix.toml")
    assert [node.host for node in settings.replicas] == HOSTS
    assert settings.http.listen == LOOPBACK
    assert [path.name for path in machine.rglob("*.key")] == ["n2.key"]
    tls_context(identity_of(settings.keys, "n2"), ssl.Purpose.SERVER_AUTH)
    everything = b"".join(path.read_bytes() for path in machine.rglob("*") if path.is_file())
    for token in json.loads((site / "cluster.json").read_text())["tokens"].values():
        assert token.encode() not in everything


def test_init_again_certifies_only_a_node_that_has_moved(site):
    before = {path.name: path.read_bytes() for path in (site / "keys").iterdir()}
    path = site / "soundfix.toml"
    path.write_text(path.read_text().replace("third.example", "192.0.2.3"))
    assert run("init", site).exit_code == 0
    changed = {name for name, content in before.items() if (site / "keys" / name).read_bytes() != content}
    assert changed == {"n3.pem", "n3.key"}


@pytest.mark.parametrize(
    ("old", "new", "named"),
    [
        ("# keep_s = 60.0", "keep_s = -1", "log.keep_s"),
        ("# keep_s = 60.0", "keep = 5", "`keep`"),
        ('# key = "https.key"', 'key = "https.key"', "`certificate`"),
        ('name = "n2"', 'name = "../n2"', r"nodes\[1\].name"),
        ('name = "n2"', 'name = "n1"', "name n1 twice"),
        ('host = "192.0.2.2"', 'host = "192.0.2.1"', "port 192.0.2.1:8401 twice"),
        ("replica = true", "replica = false", "3 or 5 replicas"),
        ("[log]", "[log", "line"),
        ("# temperature_c = 15.0", "temperature_c = 288", "temperature is 288.*`calibration`"),
    ],
)
def test_a_bad_setting_is_named(site, old, new, named):
    path = site / "soundfix.toml"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=named):
        load_settings(path)


def test_up_refuses_two_nodes_and_says_how_to_get_etcd(tmp_path):
    assert "two nodes" in run("up", "--dir", tmp_path, "--nodes", 2).output
    refusal = run("up", "--dir", tmp_path, "--nodes", 3, env={"PATH": str(tmp_path)})
    assert refusal.exit_code == 1
    assert "etcd-server" in refusal.output
    assert not (tmp_path / "soundfix.toml").exists()


def test_a_refused_up_leaves_the_cluster_file(tmp_path):
    assert run("init", tmp_path, LOOPBACK, "--data", tmp_path).exit_code == 0
    before = (tmp_path / "cluster.json").read_bytes()
    assert "not 3" in run("up", "--dir", tmp_path, "--nodes", 3).output
    assert (tmp_path / "cluster.json").read_bytes() == before


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.5.2", "3.5.3", "3.5.21", "3.6.5", "3.7.4"])
def test_an_etcd_that_would_not_start_or_can_skip_a_write_is_refused(tmp_path, version):
    program = tmp_path / "etcd"
    program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Git SHA: none'\n")
    program.chmod(0o700)
    unusable = version in ("3.3.25", "3.5.2", "3.7.4")
    with pytest.raises(InputError, match=version) if unusable else contextlib.nullcontext():
        assert find_etcd(LogSettings(etcd=str(program))) == str(program)


def test_a_nodes_port_is_its_own_from_before_it_starts_until_it_ends():
    async def test():
        with Ports() as ports:
            port = ports.claim_first(LOOPBACK, private_ports())
            still_loading = [sys.executable, "-c", "import time; time.sleep(600)"]
            entry = NodeEntry("n1", f"http://{LOOPBACK}:{port}", command=still_loading)
            async with launcher._processes([entry], LOOPBACK):
                with pytest.raises(InputError, match="in use"):
                    listen(LOOPBACK, port)
            listen(LOOPBACK, port).close()

    asyncio.run(within_deadline(test()))


def test_a_folder_serves_one_process_at_a_time(tmp_path):
    with locked(tmp_path), pytest.raises(InputError, match="in use"), locked(tmp_path):
        pass


def test_a_claimed_port_stays_claimed_while_nothing_listens():
    with Ports() as second:
        with Ports() as first:
            port = first.claim_first(LOOPBACK, private_ports())
            assert not second.claim(LOOPBACK, port)
        assert second.claim(LOOPBACK, port)


def test_a_damaged_origin_never_overrules_another_node(tmp_path):
    declare_origin(tmp_path, 40)
    assert load_origin(tmp_path).base == 40
    (tmp_path / "origin").write_bytes(b"9" + (tmp_path / "origin").read_bytes())
    assert load_origin(tmp_path) == Origin()


def test_only_the_sites_own_certificates_open_a_nodes_private_ports(tmp_path):
    async def answers(port, context):
        with contextlib.suppress(aiohttp.ClientError):
            async with (
                aiohttp.ClientSession() as session,
                session.get(f"https://{LOOPBACK}:{port}/", ssl=context),
            ):
                return True
        return False

    async def test():
        async with replicas(tmp_path) as cluster:
            node = cluster.settings.nodes[0]
            own = identity_of(cluster.settings.keys, node.name)
            certify(tmp_path / "another site", [node])
            foreign = identity_of(tmp_path / "another site", node.name)
            anonymous, stranger = (ssl.create_default_context(cafile=own.authority) for _ in range(2))
            stranger.load_cert_chain(foreign.certificate, foreign.key)
            for port in (node.peer_port, node.etcd_port, node.etcd_peer_port):
                assert await answers(port, tls_context(own, ssl.Purpose.SERVER_AUTH))
                assert not await answers(port, anonymous)
                assert not await answers(port, stranger)

    asyncio.run(within_deadline(test()))


EXPOSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/r50-r51-exposure.md")


def test_a_site_that_listens_beyond_its_machine_takes_tokens_in_clear_only_if_told_to(tmp_path):
    init = ("init", tmp_path / "site", *HOSTS, "--listen", "0.0.0.0")
    assert "--plain-http" in run(*init).output and not list((tmp_path / "site").iterdir())
    assert run(*init, "--plain-http").exit_code == 0
    assert load_settings(tmp_path / "site/machines/n1/soundfix.toml").http.chosen().plain


def test_a_new_site_is_given_its_https_files_by_init(tmp_path):
    for name in ("certificate", "key"):
        (tmp_path / name).write_text(name)
    https = ("--https", tmp_path / "certificate", tmp_path / "key")
    assert run("init", tmp_path / "site", *HOSTS, "--listen", "0.0.0.0", *https).exit_code == 0
    http = load_settings(tmp_path / "site/machines/n2/soundfix.toml").http.chosen()
    assert (http.certificate.read_text(), http.key.read_text(), http.plain) == ("certificate", "key", False)


@pytest.mark.parametrize("command", ["up", "node"])
def test_an_existing_site_that_would_take_tokens_in_clear_names_the_step(tmp_path, command):
    assert run("init", tmp_path, "127.0.0.1", "--data", tmp_path).exit_code == 0
    path = tmp_path / "soundfix.toml"
    path.write_text(path.read_text().replace('listen = "127.0.0.1"', 'listen = "0.0.0.0"'))
    result = run(command, *(["--dir", tmp_path] if command == "up" else ["--settings", path, "--name", "n1"]))
    assert result.exit_code == 1 and "`plain = true`" in result.output


@EXPOSED
def test_a_stolen_key_of_a_node_lapses_within_ten_years(site):
    certificate = x509.load_pem_x509_certificate((site / "keys" / "n1.pem").read_bytes())
    assert certificate.not_valid_after_utc < datetime.now(UTC) + timedelta(days=3653)
