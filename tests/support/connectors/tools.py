"""Local stand-ins for rangers' tools, written from each one's source and not from our connectors."""

import base64
import email.policy
import hmac
import json
import re
import socketserver
import threading
import time
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.etree import ElementTree

from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.settings import NodeSettings

KEY = bytes(range(32))


def loopback_identity(folder):
    """A private authority and a certificate for 127.0.0.1, good at either end."""
    certify(folder / "keys", [NodeSettings(name="own", dir=folder)])
    return identity_of(folder / "keys", "own")


class Server:
    def __init__(self, server, tls=None):
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        self.port, self._server = server.server_address[1], server
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()

    def close(self):
        self._server.shutdown()
        self._server.server_close()


class HttpServer(Server):
    """With `answering` clear it acts on each request and then hangs. With `status` set a proxy says that."""

    def __init__(self, tls=None):
        self.answering, self.status, self.num_requests = threading.Event(), None, 0
        self.retry_after = None
        self.answering.set()
        owner = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, data = (owner.status, None) if owner.status else owner.answer(self, body)
                owner.num_requests += 1
                if not (self.command == "GET" or owner.answering.is_set()):
                    owner.answering.wait()
                    return
                self.send_response(status)
                self.send_header("Location", "/elsewhere")
                if owner.retry_after:
                    self.send_header("Retry-After", owner.retry_after)
                self.end_headers()
                envelope = {"data": data, "status": {"code": status}}
                text = data if isinstance(data, bytes) else json.dumps(envelope).encode()
                self.wfile.write(b"<h1>No</h1>" if owner.status else text)

            do_POST = do_PATCH = do_GET

            def log_message(self, *_):
                pass

        super().__init__(ThreadingHTTPServer(("127.0.0.1", 0), Handler), tls)
        self.url = f"http://127.0.0.1:{self.port}"

    def close(self):
        self.answering.set()
        super().close()


class Receiver(HttpServer):
    """Checks a Standard Webhook's signature and age, and keeps the first message with each id."""

    def __init__(self, tls=None):
        self.by_id = {}
        super().__init__(tls)

    def answer(self, request, body):
        name, sent = request.headers["webhook-id"], request.headers["webhook-timestamp"]
        digest = hmac.digest(KEY, f"{name}.{sent}.".encode() + body, "sha256")
        signed = f"v1,{base64.b64encode(digest).decode()}" in request.headers["webhook-signature"].split()
        if not signed or abs(time.time() - int(sent)) > 300:
            return 401, None
        self.by_id.setdefault(name, json.loads(body))
        return 200, None

    @property
    def all(self):
        return list(self.by_id.values())

    @property
    def news(self):
        return [(each["type"], each["data"].get("incident") or each["data"]["topic"]) for each in self.all]


class Phone(HttpServer):
    """Takes what Apprise posts for a `json://` URL, as a gateway for SMS or push would."""

    def __init__(self):
        self.messages = []
        super().__init__()
        self.apprise_url = f"json://127.0.0.1:{self.port}/hush"

    def answer(self, request, body):
        self.messages.append(json.loads(body))
        return 200, None

    @property
    def titles(self):
        return [each["title"] for each in self.messages]


class Mailbox(Server):
    """As much of an SMTP server as one message needs."""

    def __init__(self):
        self.mails = mails = []

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.wfile.write(b"220 ready\r\n")
                for line in self.rfile:
                    if line.upper().startswith(b"DATA"):
                        self.wfile.write(b"354 go on\r\n")
                        text = b"".join(iter(self.rfile.readline, b".\r\n"))
                        mails.append(email.message_from_bytes(text, policy=email.policy.default))
                    self.wfile.write(b"221 bye\r\n" if line.upper().startswith(b"QUIT") else b"250 done\r\n")

        super().__init__(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))


class EarthRanger(HttpServer):
    """After das/activity in PADAS/er-server: urls.py, serializers/ and views/events/base.py."""

    EVENT = re.compile(
        r"/api/v1.0/activity/event/([0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12})/?"
    )

    WORDS = (("location", "Location"), ("time", "Time"), ("state", "State"), ("title", "Title"))

    def __init__(self):
        self.events, self.num_creations = {}, 0
        super().__init__()

    def answer(self, request, body):
        path, given = request.path.partition("?")[0], json.loads(body or "{}")
        if request.headers["Authorization"] != "Bearer er-token":
            return 401, None
        if given.get("priority", 0) not in (0, 100, 200, 300):
            return 400, {"priority": "not a valid choice"}
        if given.get("state", "new") not in ("new", "active", "resolved"):
            return 400, {"state": "not a valid choice"}
        if (request.command, path) == ("POST", "/api/v1.0/activity/events"):
            if given.get("event_type") != "soundfix_incident":
                return 400, {"event_type": "does not exist"}
            self.num_creations += 1
            if given["id"] in self.events:
                return 400, None
            event = given | {"updates": [], "notes": []}
            self._record(event, "soundfix", "add_event", "Added")
            return 201, self.events.setdefault(given["id"], event)
        route = self.EVENT.fullmatch(path.removesuffix("/notes"))
        if not route or route[1] not in self.events:
            return 404, None
        event = self.events[route[1]]
        if path.endswith("/notes"):
            event["notes"].append(given["text"])
            self._record(event, "soundfix", "add_eventnote", "Note Added: Note Text")
        elif given:
            self.edit(event, "soundfix", **given)
        return 200, event | ({"updates": []} if "include_updates=false" in request.path else {})

    def edit(self, event, user="ada", **given):
        """Each field is replaced whole, the details too, and the history says who changed which."""
        changed, was = {key: value for key, value in given.items() if event.get(key) != value}, event["state"]
        # `Event.save`: an event that is edited while it is new becomes active.
        if changed and was == changed.get("state", was) == "new":
            changed["state"] = "active"
        event.update(changed)
        if "event_details" in changed:
            self._record(event, user, "other", "Updated fields: Events")
        if words := [word for key, word in self.WORDS if key in changed]:
            kind = {
                "Location": "update_location",
                "Time": "update_datetime",
                "State": "update_event_state",
            }.get(words[0], "update_event")
            self._record(event, user, kind, f"Updated fields: {', '.join(words)}")
            event["updates"][0] |= {"by_field": kind, "sets": changed.get("state")}
        # `render_updates` gives `get_update_type` all revisions, so the newest state types earlier changes.
        for update in event["updates"]:
            if state := update.get("sets"):
                active = {"resolved": "unresolved", "new": "read"}.get(event["state"], update["by_field"])
                update["type"] = {"resolved": "resolved", "new": "mark_as_new", "active": active}[state]

    @staticmethod
    def _record(event, user, kind, message):
        update = {"time": datetime.now(UTC).isoformat(), "user": {"username": user}, "type": kind}
        event["updates"] = [update | {"message": message}, *event["updates"]]

    @property
    def all(self):
        return list(self.events.values())


class TakApi(HttpServer):
    """After cot_marti_api.py in OpenTAKServer, which gives the oldest version unless it is asked for all."""

    def __init__(self, history):
        self._history = history
        super().__init__()

    def answer(self, request, body):
        uid, _, wish = request.path.removeprefix("/Marti/api/cot/xml/").partition("/")
        (events := ElementTree.Element("events")).extend(
            each for each in self._history if each.get("uid") == uid
        )
        return 200, ElementTree.tostring(events if wish == "all" else events[0])


class Tak(Server):
    """A TAK server's stream, and the map that ATAK's importers would draw from it.

    As OpenTAKServer 1.7 does, it takes a connection's first contact for the sender, whose callsign must be
    unique and who leaves the map with the connection. As taky 0.10 does, it keeps `replayed` for whoever
    connects later: the last event of each uid that was not stale on arrival, deleted or not.
    """

    def __init__(self, tls=None):
        self.items, self.replayed, self._senders, self.clock_ahead_s = {}, {}, {}, 0.0
        self.history = []
        self.api, owner = TakApi(self.history), self

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.wfile.write(b'<event type="t-x-takp-v"/>')
                parser, sender = ElementTree.XMLPullParser(), None
                parser.feed(b"<all>")
                while piece := self.rfile.read1():
                    parser.feed(piece)
                    for event in (event for _, event in parser.read_events() if event.tag == "event"):
                        if sender is None and (contact := event.find("detail/contact")) is not None:
                            sender = event.get("uid")
                            assert owner._senders.setdefault(contact.get("callsign"), sender) == sender
                        self.wfile.write(owner._take(event))
                owner.items.pop(sender, None)

        super().__init__(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler), tls)

    def close(self):
        self.api.close()
        super().close()

    def _take(self, event):
        self.history.append(event)
        assert {"version", "uid", "type", "time", "start", "stale", "how"} <= set(event.attrib)
        assert set(event.find("point").attrib) == {"lat", "lon", "hae", "ce", "le"}
        if not event.get("type").startswith("t-"):
            self.items[event.get("uid")] = event
            stale_s = datetime.fromisoformat(event.get("stale")).timestamp()
            if stale_s > time.time() + self.clock_ahead_s:
                self.replayed[event.get("uid")] = stale_s, event.find("detail/contact").get("callsign")
        elif event.get("type") == "t-x-d-d" and event.find("detail/__forcedelete") is not None:
            self.items.pop(event.find("detail/link").get("uid"), None)
        return b'<event type="t-x-c-t-r"/>' if event.get("type") == "t-x-c-t" else b""
