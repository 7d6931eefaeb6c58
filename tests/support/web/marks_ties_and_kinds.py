"""Marks, ties and exports through the API and the commands."""

import asyncio
import csv
import io
import json

import msgspec
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.store.schema.records import GuardedPut

HEADER = "array,lat,lon,accuracy_m\n"


def mark(node, line, verdict, note="", token="viewer", **more):
    body = json.dumps({"verdict": verdict, "note": note, **more})
    return node.ask("PUT", f"/v1/incidents/{line.incident}/mark", body, token=token)


def incident(node, line):
    return node.ask("GET", f"/v1/incidents/{line.incident}").json


def exported(node, query=""):
    answer = node.ask("GET", f"/v1/incidents?format=csv&{query}")
    assert answer.status == 200
    return list(csv.DictReader(io.StringIO(answer.body.decode("utf-8-sig"))))


def store_as_an_earlier_release(node, key, value):

    put = node.service._replica.commit(GuardedPut(key, 0, msgspec.msgpack.encode(value)))
    assert asyncio.run_coroutine_threadsafe(put, node._loop).result().taken


def command(node, *arguments, input=None):
    return CliRunner().invoke(main, [*arguments, "--url", node.url, "--token", "admin"], input=input)


def ties_file(*names):
    return HEADER + "".join(f"{name},54.0{ord(name[-1]) % 10}037,-2,8\n" for name in names)


def tied(node):
    return [tie["array"] for tie in node.ask("GET", "/v1/ties").json["ties"]]
