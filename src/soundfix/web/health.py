"""How the node and the site are doing."""

import contextlib

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, Gauge, generate_latest

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.peers import NodeHealth
from soundfix.cluster.serving.tally import CellHealth
from soundfix.store.settings import Role
from soundfix.web.calls import SERVICE, TOKEN, Calls, reply
from soundfix.web.siblings import ORIGINS


class Ok(msgspec.Struct):
    """All is well."""

    ok: bool = True


class Status(msgspec.Struct):
    """The site at a glance, as the answering node sees it."""

    node: str
    role: Role
    """That of the caller's token."""
    now: float
    epoch: int
    cursor: str
    arrays: dict[str, int]
    """How many are in each state. One that has reported but is in no epoch yet is `calibrating`.

    Those of a cell that does not answer are `unknown`.
    """
    hearing_range_m: float
    """Half the arrays at this range report a gunshot or a chainsaw, whichever carries less far."""
    nodes: list[NodeHealth]
    urls: list[str]
    """Those of all the nodes, as the settings give them, if there are several."""
    cells: list[CellHealth]
    """Empty unless the site is divided."""


class Nodes(msgspec.Struct):
    """Every node that has been heard lately."""

    nodes: list[NodeHealth]


calls = Calls()


@calls.add("GET /healthz", None, gives=Ok)
async def healthz(request: web.Request) -> web.Response:
    """Check that the node is alive."""
    return reply(Ok())


@calls.add("GET /readyz", None, gives=Ok)
async def readyz(request: web.Request) -> web.Response:
    """Check that the node is caught up and able to serve."""
    if not request.app[SERVICE].ready:
        raise Unavailable("this node is catching up, or cannot reach a majority")
    return reply(Ok())


@calls.add("GET /metrics", "viewer", gives="text/plain")
async def metrics(request: web.Request) -> web.Response:
    """Get this node's metrics as Prometheus text."""
    service, site = request.app[SERVICE], CollectorRegistry()
    states = Gauge("soundfix_arrays_by_state", "Absent while the node is not ready", ["state"], registry=site)
    with contextlib.suppress(Unavailable):
        if service.ready:
            tally = await service.tally()
            for state, count in tally.states.items():
                states.labels(state).set(count)
            if tally.cells:
                _gauge_cells(tally.cells, site)
    text = await service.metrics() + generate_latest(site)
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})


def _gauge_cells(cells: list[CellHealth], registry: CollectorRegistry) -> None:
    serving = Gauge("soundfix_cells_serving", "Whether a cell answers", ["cell"], registry=registry)
    ready = Gauge("soundfix_cells_ready_replicas", "A cell's that can serve", ["cell"], registry=registry)
    for each in cells:
        serving.labels(each.cell).set(each.serving)
        ready.labels(each.cell).set(sum(replica.ready for replica in each.replicas))


@calls.add("GET /v1/nodes", "viewer", gives=Nodes)
async def get_nodes(request: web.Request) -> web.Response:
    """Get the nodes' health. It answers also on a node that is cut off."""
    return reply(Nodes(request.app[SERVICE].health()))


@calls.add("GET /v1/status", "viewer", gives=Status)
async def get_status(request: web.Request) -> web.Response:
    """Get the epoch, the end of the feed, the number of arrays in each state, and the nodes' health."""
    service = request.app[SERVICE]
    tally = await service.tally()
    status = Status(
        node=service.name,
        role=request[TOKEN].role,
        now=service.now_s(),
        epoch=service.epoch,
        cursor=str(service.cursor),
        arrays=tally.states,
        hearing_range_m=round(tally.hearing_range_m),
        nodes=service.health(),
        urls=request.app[ORIGINS],
        cells=tally.cells,
    )
    return reply(status)
