"""What is wrong with the site now."""

import msgspec
from aiohttp import web

from soundfix.connectors.problems import Problem, as_problems, find_advice, find_signs
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.sections import LOCALE

BACKUP_DAYS = web.AppKey("backup_days", float)
calls = Calls()


class Problems(msgspec.Struct):
    """There are no `problems` if all is well."""

    problems: list[Problem]
    advice: list[str]
    """What is no problem yet, but will become one unless somebody acts."""


@calls.add("GET /v1/problems", "viewer", gives=Problems)
async def get_problems(request: web.Request) -> web.Response:
    """List what is wrong with the regions, the arrays, the devices and the nodes, however briefly."""
    signs = await find_signs(request.app[SERVICE], request.app[BACKUP_DAYS])
    return reply(Problems(as_problems(signs, request.app[LOCALE]), await find_advice(request.app[SERVICE])))
