"""An admin's calls about those who bring reports: tokens and their limits, withdrawals and retirements."""

from collections.abc import Callable
from typing import Annotated, Any

import msgspec
from aiohttp import web
from msgspec import UNSET, UnsetType

from soundfix.formats.times import parse_end, parse_future, parse_time
from soundfix.model.errors import InputError
from soundfix.store.ledger.senders import ArrayName, ArrayNames, Places, Quota, Withdrawal, permitted
from soundfix.store.ledger.settings import Role, Token
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_json, reply
from soundfix.web.sections import LOCALE


class TokenLimits(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    """What a token may report, and until when it holds. A limit that is left out stays as it is."""

    arrays: ArrayNames | UnsetType | None = UNSET
    """The only arrays that it may report for, or null for any."""
    max_unplaced: Quota | UnsetType = UNSET
    """How many of the names that it brings may be without a place at one time."""
    expires: float | str | UnsetType | None = UNSET
    """A time in Unix seconds or ISO 8601, or from now, such as "90d" or "12h". Null is never."""

    def given(self, now_s: float) -> dict[str, Any]:
        """Return those that are set, as fields of a `Token`."""
        limits = {"arrays": self.arrays, "max_unplaced": self.max_unplaced, "expires": self.expires}
        if isinstance(self.expires, float | int | str):
            limits["expires"] = _time_of("expires", self.expires, lambda text: parse_future(text, now_s))
        if isinstance(self.arrays, list):
            limits["arrays"] = permitted(self.arrays)  # type: ignore[assignment]
        return {name: value for name, value in limits.items() if value is not UNSET}


class NewToken(TokenLimits, kw_only=True):
    """A request for a token. The label says whose it is. A device's must give `arrays`."""

    role: Role
    label: Annotated[str, msgspec.Meta(max_length=64)] = ""
    sections: Annotated[list[str], msgspec.Meta(min_length=1)] | None = None
    """The only sections whose sounds a viewer is shown."""


class ListedToken(msgspec.Struct):
    """A token that has not been revoked, without its secret."""

    id: str
    role: Role
    label: str
    issued: float
    arrays: list[str] | None
    max_unplaced: int
    unplaced: int
    """How much of `max_unplaced` is used."""
    sections: list[str] | None
    expires: float | None


class IssuedToken(ListedToken):
    """A new token. `token` is the secret, which cannot be had again."""

    token: str


class Tokens(msgspec.Struct):
    """The tokens in force."""

    tokens: list[ListedToken]


class NewWithdrawal(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    """Give `token` or `array`. Times are those of receipt: Unix seconds, or ISO 8601 with a zone."""

    token: ArrayName | None = None
    """A token's id, or `mqtt/NAME` for a broker."""
    array: ArrayName | None = None
    since: float | str
    until: float | str | None = None
    places: Places | None = None
    """Whether to keep or forget places that were learned from those reports. Needed if there are any."""


class ListedWithdrawal(Withdrawal, frozen=True, omit_defaults=True, kw_only=True):
    """A withdrawal, and whether every event that rested on its reports has been put right."""

    done: bool


class Withdrawals(msgspec.Struct):
    """Every withdrawal, oldest first."""

    withdrawals: list[ListedWithdrawal]


class Retiring(msgspec.Struct, forbid_unknown_fields=True):
    """Arrays that have been taken out of the forest."""

    arrays: ArrayNames


class Retired(msgspec.Struct):
    """The arrays that are retired, and have not reported since."""

    arrays: list[str]


calls = Calls()


@calls.add("GET /v1/tokens", "admin", gives=Tokens)
async def get_tokens(request: web.Request) -> web.Response:
    """List the tokens."""
    service = request.app[SERVICE]
    unplaced = await service.unplaced()
    return reply(Tokens([ListedToken(**_fields(token, unplaced)) for token in await service.tokens()]))


@calls.add("POST /v1/tokens", "admin", takes=NewToken, gives=IssuedToken)
async def post_token(request: web.Request) -> web.Response:
    """Issue a token."""
    wish = await read_json(request, NewToken)
    _check_limits(wish.role, wish)
    if wish.role == "device" and wish.arrays is UNSET:
        raise InputError(
            "a device token needs `arrays`: the names that it may report for, or null for any. "
            "One that may report for any array can forge a gunshot anywhere"
        )
    if wish.sections and wish.role != "viewer":
        raise InputError("only a viewer token can have `sections`")
    sections = tuple(section.name for section in request.app[LOCALE].named(wish.sections or ())) or None
    service = request.app[SERVICE]
    limits = wish.given(service.now_s())
    token, secret = await service.issue_token(
        wish.role, wish.label, request[CALLER], sections=sections, **limits
    )
    return reply(IssuedToken(**_fields(token, {}), token=secret))


@calls.add("PATCH /v1/tokens/{id}", "admin", takes=TokenLimits, gives=ListedToken)
async def patch_token(request: web.Request) -> web.Response:
    """Change what a token may report, or when it expires."""
    service, limits = request.app[SERVICE], await read_json(request, TokenLimits)
    for token in await service.tokens():
        if token.id == request.match_info["id"]:
            _check_limits(token.role, limits)
            if changed := await service.limit_token(
                token.id, request[CALLER], **limits.given(service.now_s())
            ):
                return reply(ListedToken(**_fields(changed, await service.unplaced())))
    raise web.HTTPNotFound(text="no token in force has this id")


@calls.add("DELETE /v1/tokens/{id}", "admin")
async def delete_token(request: web.Request) -> web.Response:
    """Revoke a token on every node, and end its streams."""
    if not await request.app[SERVICE].revoke_token(request.match_info["id"], request[CALLER]):
        raise web.HTTPNotFound(text="no token in force has this id")
    return web.Response(status=204)


def _check_limits(role: Role, limits: TokenLimits) -> None:
    """On another role they would seem to limit what they do not: a viewer's reading, or an admin."""
    if role != "device" and (limits.arrays, limits.max_unplaced) != (UNSET, UNSET):
        raise InputError("only a device token can have `arrays` or `max_unplaced`")


def _fields(token: Token, unplaced: dict[str, int]) -> dict[str, Any]:
    arrays = None if token.arrays is None else sorted(token.arrays)
    shown = msgspec.structs.asdict(token)
    del shown["limited_s"], shown["each_limited_s"]
    return shown | {"arrays": arrays, "unplaced": unplaced.get(token.id, 0)}


@calls.add("POST /v1/withdrawals", "admin", takes=NewWithdrawal, gives=ListedWithdrawal)
async def post_withdrawal(request: web.Request) -> web.Response:
    """Withdraw a token's or an array's reports. What rested on them is located again, or retracted."""
    wish = await read_json(request, NewWithdrawal)
    if (wish.token is None) == (wish.array is None):
        raise InputError("give either `token` or `array`")
    since_s = _time_of("since", wish.since, parse_time)
    until_s = None if wish.until is None else _time_of("until", wish.until, parse_end)
    if until_s is not None and since_s >= until_s:
        raise InputError("`since` must be before `until`")
    service, by = request.app[SERVICE], request[TOKEN].label
    withdrawal = await service.withdraw(
        wish.token, wish.array, since_s, until_s, by, request[CALLER], wish.places
    )
    return reply(_listed(withdrawal, False))


@calls.add("GET /v1/withdrawals", "admin", gives=Withdrawals)
async def get_withdrawals(request: web.Request) -> web.Response:
    """List the withdrawals, the cancelled ones too."""
    return reply(Withdrawals([_listed(*each) for each in await request.app[SERVICE].withdrawals()]))


@calls.add("DELETE /v1/withdrawals/{id}", "admin")
async def delete_withdrawal(request: web.Request) -> web.Response:
    """Cancel a withdrawal. Its reports count again, and their sounds are located afresh."""
    if not await request.app[SERVICE].cancel_withdrawal(request.match_info["id"], request[CALLER]):
        raise web.HTTPNotFound(text="no withdrawal has this id")
    return web.Response(status=204)


def _listed(withdrawal: Withdrawal, done: bool) -> ListedWithdrawal:
    return ListedWithdrawal(**msgspec.structs.asdict(withdrawal), done=done)


def _time_of(name: str, given: float | str, parse: Callable[[str], float]) -> float:
    try:
        return parse(str(given))
    except InputError as error:
        raise InputError(f"`{name}`: {error}") from None


@calls.add("POST /v1/retired", "admin", takes=Retiring, gives=Retired)
async def post_retired(request: web.Request) -> web.Response:
    """Retire arrays, so that no region waits for them. One that reports again is back in service."""
    service = request.app[SERVICE]
    await service.retire((await read_json(request, Retiring)).arrays, request[CALLER])
    return reply(Retired(await service.retired()))


@calls.add("GET /v1/retired", "admin", gives=Retired)
async def get_retired(request: web.Request) -> web.Response:
    """List the retired arrays."""
    return reply(Retired(await request.app[SERVICE].retired()))
