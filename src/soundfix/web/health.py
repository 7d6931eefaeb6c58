"""How the node and the site are doing."""

import contextlib

import msgspec
import numpy as np
from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, Gauge, generate_latest

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.peers import NodeHealth
from soundfix.districts.overview import Overview
from soundfix.model.calibration import State
from soundfix.site.balancing.capacity import Capacity
from soundfix.site.feed.incidents import ALERT_KINDS
from soundfix.site.parts.checkpoint import Backlog
from soundfix.store.ledger.settings import Role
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
    label: str
    """That of the caller's token, which signs its marks."""
    expires: float | None
    """When the caller's token does."""
    now: float
    epoch: int
    frames: list[str]
    """The names of that epoch's."""
    cursor: str
    arrays: dict[str, int]
    """How many are in each state. One that has reported but is in no epoch yet is `calibrating`."""
    hearing_range_m: float
    """Half the arrays at this range report a gunshot or a chainsaw, whichever carries less far."""
    nodes: list[NodeHealth]
    urls: list[str]
    """Those of all the nodes, as the settings give them, if there are several."""
    capacity: Capacity
    backlog: Backlog | None
    """The past reports that wait to be located, if there are any."""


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
    """Check that the node is caught up and able to serve, and that a replica has its vote."""
    if fault := request.app[SERVICE].vote_fault:
        raise Unavailable(f"not ready: {fault}")
    if not request.app[SERVICE].ready:
        raise Unavailable("this node is catching up, or cannot reach a majority")
    return reply(Ok())


@calls.add("GET /metrics", "viewer", gives="text/plain", when_cut_off=True)
async def metrics(request: web.Request) -> web.Response:
    """Get this node's metrics as Prometheus text."""
    service, site = request.app[SERVICE], CollectorRegistry()
    states = Gauge("soundfix_arrays_by_state", "Absent while the node is not ready", ["state"], registry=site)
    with contextlib.suppress(Unavailable):
        if service.ready:
            for state, count in _count_states(await service.epochs.overview(), service).items():
                states.labels(state).set(count)
    low = await service.batteries.low(service.census.absent())
    Gauge("soundfix_low_batteries", "Arrays whose batteries should be changed", registry=site).set(len(low))
    text = generate_latest(service.registry) + generate_latest(site)
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})


@calls.add("GET /v1/nodes", "viewer", gives=Nodes, when_cut_off=True)
async def get_nodes(request: web.Request) -> web.Response:
    """Get the nodes' health. It answers also on a node that is cut off."""
    return reply(Nodes(await request.app[SERVICE].checked_health()))


@calls.add("GET /v1/status", "viewer", gives=Status)
async def get_status(request: web.Request) -> web.Response:
    """Get the epoch, the end of the feed, the number of arrays in each state, and the nodes' health."""
    service = request.app[SERVICE]
    nodes = await service.checked_health()
    epoch = await service.epochs.overview()
    alert_kinds = [service.roster.kinds.index[kind] for kind in ALERT_KINDS]
    status = Status(
        node=service.name,
        role=request[TOKEN].role,
        label=request[TOKEN].label,
        expires=request[TOKEN].expires,
        now=service.now_s(),
        epoch=epoch.number,
        frames=[frame.name for frame in epoch.frames],
        cursor=str(service.cursor),
        arrays=_count_states(epoch, service),
        hearing_range_m=round(float(epoch.noise.half_range_m[alert_kinds].min())),
        nodes=nodes,
        urls=request.app[ORIGINS],
        capacity=service.capacity(),
        backlog=service.backlog(),
    )
    return reply(status)


def _count_states(overview: Overview, service: Service) -> dict[str, int]:
    """An array that is retired, or a name that came to nothing, is in no state."""
    present = ~service.census.absent()
    states = overview.arrays["state"][: len(present)]
    counts = np.bincount(states[present[: len(states)]], minlength=len(State)).tolist()
    counts[State.CALIBRATING] += int(present.sum()) - sum(counts)
    return {state.name.lower(): counts[state] for state in State}
