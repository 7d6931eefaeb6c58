"""Requests that are written byte by byte to a socket."""

import http.client
import json
import socket

from tests.support.web.scripted import DEADLINE_S

BY_AIOHTTP = "Content-Encoding: identity\r\n"


def line(seq, array="oak"):
    return json.dumps(
        {"array": array, "boot": 1, "seq": seq, "time": 1.8e9 + seq, "kind": "heartbeat"}
    ).encode()


def request(body, target="/v1/reports", token="device", headers=""):
    head = f"POST {target} HTTP/1.1\r\nHost: n\r\nContent-Length: {len(body)}\r\n"
    return f"{head}Authorization: Bearer {token}\r\n{headers}\r\n".encode() + body


class Link:
    def __init__(self, node):
        self.socket = socket.create_connection(("127.0.0.1", node.port), DEADLINE_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.file.close()
        self.socket.close()

    def ask(self, data=b""):
        self.socket.sendall(data)
        status, headers = int(self.file.readline().split()[1]), http.client.parse_headers(self.file)
        body = self.file.read(int(headers["Content-Length"]))
        assert "Date" in headers
        return (
            status,
            {name: value for name, value in headers.items() if name not in ("Date", "Server")},
            body,
        )
