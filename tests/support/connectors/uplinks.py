"""Radio servers' uplinks, a broker, and a node that takes them."""

import base64
import getpass
import json
import shutil
import socket
import subprocess
from datetime import UTC, datetime

import paho.mqtt.publish
import pytest

from bench.replicas import tools_path
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.settings import MqttSettings
from soundfix.cluster.ports import Ports, private_ports
from soundfix.formats.frames import encode_frames
from soundfix.model.report import Report
from tests.support.web.scripted import Node, wait_for

EUI = "0004A30B001C0530"
TOPIC = "application/7f3c/device/0004a30b001c0530/event/up"


def frame(*seqs, time_s=1.8e9):
    fields = {"array": "-", "boot": 1, "kind": "gunshot", "doa": (0.0, 1.0, 0.0), "reliability": 0.9}
    (data,) = encode_frames(Report(seq=seq, time=time_s + seq, **fields) for seq in seqs)
    return data


def chirpstack(data, port=83, at="2027-01-05T12:00:00+00:00"):
    device = {"applicationId": "7f3c", "deviceName": "oak", "devEui": EUI.lower(), "tags": {}}
    radio = {"deduplicationId": at, "time": at, "fCnt": 7, "rxInfo": [{"gatewayId": at, "rssi": -57}]}
    return json.dumps({"deviceInfo": device, "fPort": port, "data": base64.b64encode(data).decode(), **radio})


def stamped(data, stamped_s):
    """A message of ChirpStack's that says when the server got it."""
    message = json.loads(chirpstack(data))
    message["rxInfo"][0]["nsTime"] = datetime.fromtimestamp(stamped_s, UTC).isoformat()
    return json.dumps(message)


def things_stack(data, at="2027-01-05T18:00:00Z"):
    uplink = {"f_port": 83, "frm_payload": base64.b64encode(data).decode(), "rx_metadata": [{"time": at}]}
    device = {"device_id": "oak", "application_ids": {"application_id": "forest"}, "dev_eui": EUI}
    return json.dumps({"end_device_ids": device, "received_at": at, "uplink_message": uplink})


def post(node, body, server="chirpstack"):
    return node.ask("POST", f"/v1/uplinks/{server}?event=up", body, token="device")


def stored(node):
    return [json.loads(line) for line in node.ask("GET", "/v1/reports").body.splitlines()]


def metric(node, name, /, **labels):
    return node.sample(f"soundfix_{name}", labels)


async def refuse(*_):
    raise Unavailable("no majority")


@pytest.fixture
def node(tmp_path):
    with Node(tmp_path) as running:
        yield running


class Broker:
    def __init__(self, program, folder, port):
        self.port = port
        self._settings = folder / "broker.conf"
        self._command = [program, "-c", self._settings]
        self.start()

    def start(self, rules="allow_anonymous true"):
        # Started as root, it would otherwise become a user who cannot read the test's folder.
        self._settings.write_text(f"user {getpass.getuser()}\nlistener {self.port} 127.0.0.1\n{rules}\n")
        self._process = subprocess.Popen(self._command, stderr=subprocess.DEVNULL)
        wait_for(self._listens)

    def _listens(self):
        assert self._process.poll() is None, "the broker did not start"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def stop(self):
        self._process.kill()
        self._process.wait()

    def settings(self, server):
        return MqttSettings(name=server, server=server, host="127.0.0.1", port=self.port, tls=False)

    def publish(self, body, topic=TOPIC, qos=0):
        paho.mqtt.publish.single(topic, body, qos, hostname="127.0.0.1", port=self.port)


@pytest.fixture
def broker(tmp_path):
    program = shutil.which("mosquitto", path=tools_path())
    if program is None:
        pytest.skip("mosquitto is not on PATH, and scripts/get-mosquitto has not fetched it")
    with Ports() as ports:
        running = Broker(program, tmp_path, ports.claim_first("127.0.0.1", private_ports()))
        yield running
        running.stop()


def until_connected(node, name="chirpstack", connected=1):
    wait_for(lambda: metric(node, "mqtt_connected", name=name) == connected)


def packet(first_byte, body):
    return bytes([first_byte, len(body) & 127 | 128, len(body) >> 7]) + body
