"""Certificates as operators really have them: made by old recipes, under other names, and renewed."""

import asyncio
import contextlib
import json
import socket
import ssl
import threading

import pytest
from aiohttp import web
from click.testing import CliRunner
from msgspec.structs import replace

from soundfix.cli.main import main
from soundfix.cluster.connections import Port
from soundfix.cluster.files.tls import client_context, clients_context, server_context
from tests.support.connectors.alerts import count, site, until_placed  # noqa: F401
from tests.support.connectors.certificates import issue
from tests.support.connectors.tools import Receiver, Tak
from tests.support.connectors.uplinks import broker, until_connected  # noqa: F401
from tests.support.web.scripted import DEADLINE_S, Node, wait_for


@pytest.fixture
def ca(tmp_path, monkeypatch):
    """Every Python is given the strict default of 3.13."""

    def strict(*arguments, usual=ssl.create_default_context, **options):
        context = usual(*arguments, **options)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", strict)
    return issue(tmp_path, "ca")[0]


def test_a_broker_with_an_old_authority_and_another_name_is_reached(broker, ca, tmp_path):  # noqa: F811
    certificate, key = issue(tmp_path, "server", "mosquitto")
    broker.stop()
    broker.start(f"certfile {certificate}\nkeyfile {key}\nallow_anonymous true")
    settings = replace(broker.settings("chirpstack"), tls=True, ca=ca, server_name="mosquitto")
    with Node(tmp_path, brokers=[settings]) as node:
        until_connected(node)


@pytest.mark.parametrize("name", ["tak", "first"])
def test_a_tool_under_another_name_is_refused_with_the_key_that_lets_it_be_reached(site, ca, name):  # noqa: F811
    tls = server_context(*issue(site.folder, "server", "opentakserver"))
    with contextlib.closing(Tak(tls) if name == "tak" else Receiver(tls)) as server:
        if name == "tak":
            site.edit(f"{site.tak.port}, tls = false", f'{server.port}, ca = "ca.pem"')
        else:
            site.edit(f'{site.first.url}/hush"', f'https://127.0.0.1:{server.port}", ca = "ca.pem"')
        assert "set `server_name`" in site.try_alert(name).output
        site.edit('ca = "ca.pem"', 'ca = "ca.pem", server_name = "other"')
        assert site.try_alert(name).exit_code == 1
        site.edit('"other"', '"opentakserver"')
        assert site.try_alert(name).exit_code == 0


@contextlib.contextmanager
def https_port(certificate, key):
    """Yield a node's port, which accepts whatever is posted."""

    async def accept(request):
        return web.json_response({"accepted": len((await request.read()).splitlines()), "rejected": []})

    async def serve():
        app = web.Application()
        app.router.add_post("/v1/reports", accept)
        async with Port(listener, tls).serving(app):
            await asyncio.to_thread(ended.wait)

    tls, ended = clients_context(certificate, key), threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=asyncio.run, args=(serve(),))).start()
        try:
            yield listener.getsockname()[1]
        finally:
            ended.set()
            thread.join()


def test_a_renewed_certificate_is_served_and_a_half_written_one_is_not(ca, tmp_path):
    def served():
        with (
            socket.create_connection(("127.0.0.1", port), DEADLINE_S) as link,
            client_context(ca).wrap_socket(link, server_hostname="127.0.0.1") as secure,
        ):
            return ssl.DER_cert_to_PEM_cert(secure.getpeercert(True))

    certificate, key = issue(tmp_path, "https", "127.0.0.1")
    new_certificate, new_key = issue(tmp_path, "new", "127.0.0.1")
    with https_port(certificate, key) as port:
        old = served()
        new_certificate.replace(certificate)
        assert served() == old
        new_key.replace(key)
        assert served() == certificate.read_text() != old


def test_a_replaced_token_is_used_with_no_restart(site):  # noqa: F811
    (site.folder / "er.token").write_text("expired")
    with site.node() as node:
        until_placed(node)
        node.publish(node.line())
        wait_for(lambda: count(node, "er", "failed"))
        (site.folder / "er.token").write_text("er-token")
        wait_for(lambda: site.ranger.events)


def test_a_world_is_played_over_https_to_a_private_authority(ca, tmp_path):
    with https_port(*issue(tmp_path, "https", "127.0.0.1")) as port:
        words = f"simulate grove --duration 2 --token t --to https://127.0.0.1:{port} --ca".split()
        played = CliRunner().invoke(main, [*words, str(ca)])
        assert played.exit_code == 0 and json.loads(played.stdout)["reports"] > 0
        assert "must be a PEM certificate" in CliRunner().invoke(main, [*words, f"{tmp_path}/ca.key"]).output
