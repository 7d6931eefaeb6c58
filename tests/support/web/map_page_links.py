"""A phone that reaches a node with sections over HTTPS, by a link that can be slowed or cut."""

import http.client
import json
import ssl

import pytest

from soundfix.cluster.files.settings import SiteSettings
from soundfix.cluster.files.tls import server_context
from tests.support.connectors.certificates import issue
from tests.support.web.scripted import DEADLINE_S, Node, wait_for
from tests.support.web.summary import feature


class SecureNode(Node):
    def open(self, method, path, body=None, token="admin", headers=None):
        trust = ssl.create_default_context(cafile=self._folder / "ca.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", self.port, timeout=DEADLINE_S, context=trust)
        connection.request(method, path, body, {"Authorization": f"Bearer {token}", **(headers or {})})
        return connection.getresponse()


@pytest.fixture
def post(tmp_path):
    issue(tmp_path, "ca")
    issue(tmp_path, "https", "127.0.0.1")
    features = [feature("North", 2000, 4000), feature("South", 0, 2000)]
    (tmp_path / "beats.json").write_text(json.dumps({"features": features}))
    tls = server_context(tmp_path / "https.pem", tmp_path / "https.key")
    with SecureNode(tmp_path, tls=tls, site=SiteSettings(sections=tmp_path / "beats.json")) as node:
        yield node


def slow_down(page, latency_ms=400):
    """Give the page a link of 400 kbit/s."""
    link = {"latency": latency_ms, "downloadThroughput": 50_000, "uploadThroughput": 50_000}
    devtools = page.context.new_cdp_session(page)
    devtools.send("Network.enable")
    devtools.send("Network.emulateNetworkConditions", {"offline": False, **link})


def go_offline(page):
    """Cut the link, once the browser has what it needs to open the page without one."""
    for kept in ("static/main.js", "kept/shown"):
        wait_for(lambda kept=kept: page.evaluate("(name) => caches.match(name).then(Boolean)", kept))
    page.context.set_offline(True)
