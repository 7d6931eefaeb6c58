"""Whether the site would have let a token bring a report, at the time when another history took it."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping

import msgspec

from soundfix.store.ledger.settings import (
    FORMER_LIMIT_PREFIX,
    REVOKED_PREFIX,
    ArrayLimit,
    Token,
    decode_token,
    token_keys,
)
from soundfix.store.queries.export import StoredReport
from soundfix.store.schema.state import Setting


class _Tokens:
    """Those of one history, by their ids."""

    def __init__(self, settings: Mapping[str, Setting]) -> None:
        self._settings, self.keys = settings, token_keys(settings)
        self.in_force: dict[str, Token] = {
            name: token for name, key in self.keys.items() if (token := decode_token(settings[key].value))
        }
        self.admins = [name for name, token in self.in_force.items() if token.role == "admin"]
        self._former_keys = defaultdict[str, list[str]](list)
        for key in settings:
            if key.startswith(FORMER_LIMIT_PREFIX):
                self._former_keys[key.split("/")[1]].append(key)
        self._limits: dict[str, set[ArrayLimit]] = {}

    def settings_of(self, name: str) -> dict[str, Setting]:
        keys = self.keys[name], REVOKED_PREFIX + name, *self._former_keys[name]
        return {key: self._settings[key] for key in keys if key in self._settings}

    def limits(self, name: str) -> set[ArrayLimit]:
        """Return all that a token has had."""
        if name not in self._limits:
            values = (self._settings[key].value or b"" for key in self._former_keys[name])
            self._limits[name] = {msgspec.msgpack.decode(value, type=ArrayLimit) for value in values}
            if token := self.in_force.get(name):
                self._limits[name].add(token.array_limit)
        return self._limits[name]

    def is_revoked(self, name: str) -> bool:
        return name in self.keys and name not in self.in_force

    def revoked_s(self, name: str) -> float | None:
        """Return None if it is not revoked, or if the time is not known."""
        when = self._settings.get(REVOKED_PREFIX + name) if self.is_revoked(name) else None
        return msgspec.msgpack.decode(when.value, type=float) if when and when.value else None


def settings_of_tokens(settings: Mapping[str, Setting], names: Collection[str | None]) -> dict[str, Setting]:
    """Return what a `TokenJudge` needs of another history's settings, for the reports of these tokens."""
    tokens = _Tokens(settings)
    wanted = (name for name in tokens.keys if name in names or name in tokens.admins)
    return {key: setting for name in wanted for key, setting in tokens.settings_of(name).items()}


class TokenJudge:
    """`theirs` is None unless the other history is known to have acknowledged the reports.

    A history that has the very revocation or limit that bars a report took the report before it, whatever
    its nodes' clocks said.
    """

    def __init__(self, ours: Mapping[str, Setting], theirs: Mapping[str, Setting] | None) -> None:
        self._ours, self._theirs = _Tokens(ours), _Tokens(theirs or {})
        self._is_acknowledged = theirs is not None
        revoked_s = filter(None, map(self._ours.revoked_s, self._theirs.admins))
        self._doubted_s = min(revoked_s, default=math.inf)
        """From then on, an admin's token that the site had revoked could still issue others there."""

    def allows(self, report: StoredReport) -> bool:
        """Return whether it came before any revocation or limit that bars it on the site now."""
        if (name := report.token or "") not in self._ours.keys:
            return not ((token := self._theirs.in_force.get(name)) and token.issued > self._doubted_s)
        if (token := self._ours.in_force.get(name)) and not token.array_limit.bars(report.array):
            return True
        if not self._is_acknowledged:
            return False
        first_s = report.first_received or math.inf
        return not (self._was_revoked(name, first_s) or self._was_limited(name, report.array, first_s))

    def _was_revoked(self, name: str, at_s: float) -> bool:
        if not self._ours.is_revoked(name):
            return False
        revoked_s = self._ours.revoked_s(name)
        if self._theirs.is_revoked(name) and revoked_s in (None, self._theirs.revoked_s(name)):
            return False
        return at_s >= (revoked_s or 0.0)

    def _was_limited(self, name: str, array: str, at_s: float) -> bool:
        """The limit that counts is the last one that either history had set by then."""
        theirs = self._theirs.limits(name)
        earlier = [each for each in self._ours.limits(name) | theirs if each.since_s <= at_s]
        last_s = max((each.since_s for each in earlier), default=None)
        return any(each.since_s == last_s and each.bars(array) and each not in theirs for each in earlier)
