"""What is wrong with the site now."""

import msgspec
from aiohttp import web

from soundfix.connectors.problems import Problem, as_problems, find_signs
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.sections import LOCALE

BACKUP_DAYS = web.AppKey("backup_days", float)
calls = Calls()


class Problems(msgspec.Struct):
    """It is empty if all is well."""

    problems: list[Problem]


@calls.add("GET /v1/problems", "viewer", gives=Problems)
async def get_problems(request: web.Request) -> web.Response:
    """List what is wrong with the regions, the arrays, the devices and the nodes, however briefly."""
    signs = await find_signs(request.app[SERVICE], request.app[BACKUP_DAYS])
    return reply(Problems(as_problems(signs, request.app[LOCALE])))
