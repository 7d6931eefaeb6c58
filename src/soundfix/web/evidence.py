"""An incident's evidence file, and the key that signs it. The file shows arrays' places."""

import asyncio
from importlib.metadata import version

import msgspec
from aiohttp import web

from soundfix.evidence import document, seal
from soundfix.evidence.record import Evidence
from soundfix.store.ledger.marks import verdict_of
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, reply
from soundfix.web.sections import LOCALE


class EvidenceKey(msgspec.Struct):
    """The public half of the site's Ed25519 key, in hexadecimal."""

    key: str
    replaced: dict[str, float]
    """When each earlier key was replaced."""


calls = Calls()


@calls.add("GET /v1/incidents/{id}/evidence", "admin", gives="text/html")
async def get_evidence(request: web.Request) -> web.Response:
    """Get one signed file with all that an incident's position rests on."""
    service = request.app[SERVICE]
    if (found := await service.evidence(request.match_info["id"])) is None:
        raise web.HTTPNotFound(text="there is no such incident")
    incident, sounds, epochs = found
    (marks,) = await service.marks.of([incident])
    evidence = Evidence(
        incident=incident,
        sounds=sounds,
        epochs=epochs,
        marks=marks,
        verdict=verdict_of(marks, incident),
        made=round(service.now_s(), 3),
        made_by=request[TOKEN].label,
        release=version("soundfix"),
        time_zone=str(request.app[LOCALE].zone),
    )
    body = await asyncio.to_thread(document.write, evidence, await service.evidence_secret())
    headers = {"Content-Disposition": f'attachment; filename="evidence-{incident.incident}.html"'}
    return web.Response(body=body, content_type="text/html", charset="utf-8", headers=headers)


@calls.add("GET /v1/evidence-key", "admin", gives=EvidenceKey)
async def get_evidence_key(request: web.Request) -> web.Response:
    """Get the public key against which the site's evidence files are checked."""
    service = request.app[SERVICE]
    key = seal.public_key(await service.evidence_secret())
    return reply(EvidenceKey(key, service.replaced_evidence_keys()))


@calls.add("POST /v1/evidence-key", "admin", gives=EvidenceKey)
async def post_evidence_key(request: web.Request) -> web.StreamResponse:
    """Replace the key that signs evidence files, as after a theft."""
    await request.app[SERVICE].replace_evidence_key(request[CALLER])
    return await get_evidence_key(request)
