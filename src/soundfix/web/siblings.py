"""Lets the map page that one node served go on with the site's other nodes, and with nothing else."""

from collections.abc import Sequence

from aiohttp import hdrs, web
from yarl import URL

ORIGINS = web.AppKey("origins", list[str])
"""Of every node of the site, as a browser writes them. Empty for a site of one."""
# How long a browser may remember that it is allowed, so that moving on costs one round trip less.
_REMEMBER_S = 3600


def add_siblings(app: web.Application, urls: Sequence[str], paths: Sequence[str]) -> None:
    """Allow pages from these nodes to make the calls on these paths."""
    app[ORIGINS] = [str(URL(url).origin()) for url in urls] if len(urls) > 1 else []
    if app[ORIGINS]:
        for path in dict.fromkeys(paths):
            app.router.add_route(hdrs.METH_OPTIONS, path, _answer_preflight)
        app.on_response_prepare.append(_allow_origin)


async def _answer_preflight(request: web.Request) -> web.Response:
    allowed = {
        hdrs.ACCESS_CONTROL_ALLOW_METHODS: "GET, PUT",
        hdrs.ACCESS_CONTROL_ALLOW_HEADERS: (
            "Authorization, Content-Type, Idempotency-Key, Marked-At, Marks-Known"
        ),
        hdrs.ACCESS_CONTROL_MAX_AGE: str(_REMEMBER_S),
    }
    return web.Response(status=204, headers=allowed)


async def _allow_origin(request: web.Request, response: web.StreamResponse) -> None:
    if (origin := request.headers.get(hdrs.ORIGIN, "")) in request.app[ORIGINS]:
        response.headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = origin
