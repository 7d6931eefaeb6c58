"""A real S3 server on loopback. Every client is given its endpoint and key, and may look for no other."""

import contextlib
import json
import secrets
import shutil
import socket

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from bench.replicas import tools_path
from soundfix.cluster.children import spawn
from soundfix.cluster.files.settings import LOOPBACK
from soundfix.cluster.ports import Ports, private_ports
from tests.support.cluster.sites import ENVIRONMENT, eventually
from tests.support.web.scripted import Relay

KEY_ID, SECRET = "ID-OF-THE-KEY", "secret/of+the-key"
BUCKET = "park"
_ALONE = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": "/dev/null",
    "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
    "no_proxy": LOOPBACK,
}


class Server:
    def __init__(self, folder, ports):
        if not (weed := shutil.which("weed", path=tools_path())):
            pytest.skip("weed is not on PATH, and scripts/get-seaweedfs has not fetched it")
        keys = [{"accessKey": KEY_ID, "secretKey": SECRET}]
        identity = {"name": "site", "credentials": keys, "actions": ["Admin"]}
        (config := folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.key_file, self._folder = folder / "key", folder
        self.key_file.write_text(f"{KEY_ID}:{SECRET}\n")
        parts = ("master", "volume", "filer", "s3")
        names = [f"{part}.port{kind}" for part in parts for kind in ("", ".grpc")]
        numbers = {name: ports.claim_first(LOOPBACK, private_ports()) for name in names}
        self.port = numbers["s3.port"]
        self.endpoint = f"http://{LOOPBACK}:{self.port}"
        self.dead_endpoint = f"http://{LOOPBACK}:{ports.claim_first(LOOPBACK, private_ports())}"
        self.options = ["--endpoint", self.endpoint, "--credentials", self.key_file]
        self._command = [
            *(weed, "server", "-s3", f"-dir={folder}", f"-s3.config={config}", "-s3.port.iceberg=0"),
            *(f"-ip={LOOPBACK}", f"-ip.bind={LOOPBACK}", "-master.telemetry=false"),
            *("-master.volumeSizeLimitMB=1024", "-volume.max=30", "-volume.minFreeSpace=0"),
            *(f"-{name}={number}" for name, number in numbers.items()),
            *(f"-{part}.localSocket={folder}/{part}.sock" for part in ("filer", "s3")),
        ]
        self.client = boto3.Session(KEY_ID, SECRET, region_name="us-east-1").client(
            "s3", endpoint_url=self.endpoint, config=Config(retries={"total_max_attempts": 1})
        )

    def start(self):
        def is_up():
            with contextlib.suppress(BotoCoreError, ClientError):
                if not self.client.list_buckets()["Buckets"]:
                    self.client.create_bucket(Bucket=BUCKET)
                return self.client.put_object(Bucket=BUCKET, Key="up", Body=b"up" * 5000)

        # It would wait for 15 s before it made a second volume.
        environment = ENVIRONMENT | {"WEED_MASTER_VOLUME_GROWTH_COPY_1": "1"}
        with (self._folder / "log").open("ab") as log:
            self._process = spawn(self._command, cwd=self._folder, env=environment, stdout=log, stderr=log)
        eventually(is_up)

    def kill(self):
        self._process.kill()
        self._process.wait()

    def new_url(self):
        return f"s3://{BUCKET}/{secrets.token_hex(4)}/site"


class Door(Relay):
    """Another endpoint of the server, which can go down. The server itself takes 20 s to restart."""

    is_down = False

    def go_down(self):
        self.is_down = True
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _pump(self, source, sink):
        self.go_down() if self.is_down else super()._pump(source, sink)


@contextlib.contextmanager
def serving_s3(folder):
    with pytest.MonkeyPatch.context() as patch, Ports() as ports:
        for name, value in _ALONE.items():
            patch.setenv(name, value)
            patch.setitem(ENVIRONMENT, name, value)
        server = Server(folder, ports)
        try:
            server.start()
            yield server
        finally:
            server.kill()
