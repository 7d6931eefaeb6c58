"""Decides which settings a new log takes from other histories than the one that it begins from. No I/O.

What an admin has taken away stays away. A token that can read or administer returns only if a history that
is as new as the backup still has it. Gateways' tokens always do, or their reports would be lost.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import get_args

import msgspec

from soundfix.cluster.stopped import History
from soundfix.model.errors import InputError
from soundfix.store.senders import RETIREMENT_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.settings import TIES_KEY, TOKEN_PREFIX, Role, Token, token_id_of
from soundfix.store.state import Setting, State
from soundfix.store.tie_sets import tie_set_key, tie_sets, ties_in_force

WITHHELD_PREFIX = "withheld/"
"""Before a token's key: a restore left that token out, and no admin revoked it."""


@dataclass(frozen=True, slots=True)
class Outlasting:
    settings: dict[str, Setting]
    """All those of the new log."""
    withheld: dict[str, Token]
    """By key."""


def outlast(
    source: History,
    present: Sequence[History],
    set_aside: Sequence[History],
    revoke: Collection[str] = (),
    keep_tokens: bool = False,
) -> Outlasting:
    """`revoke` has ids of tokens. `keep_tokens` is the operator's word that no others have been revoked."""
    settings, histories = dict(source.settings), [*present, *set_aside]
    newer = [each for each in present if each.covers(source)]
    for later in histories:
        new_roles = (
            () if not any(later is each for each in newer) else get_args(Role) if keep_tokens else ("device",)
        )
        for setting in later.settings.values():
            then = settings.get(setting.key)
            is_later = then is None or _precedence(setting) > _precedence(then)
            if is_later and _outlasts(setting, later, source, new_roles):
                settings[setting.key] = _fitted(setting, source.state)
    _pass_later_ties(
        settings, [each for each in histories if each.state.cursor_base == source.state.cursor_base]
    )
    keys = {_id_of(key): key for key in settings if key.startswith(TOKEN_PREFIX)}
    for token_id in revoke:
        if token_id not in keys:
            raise InputError(f"the backup has no token with the id {token_id}")
        _delete(settings, keys[token_id])
    # What was set aside says nothing of the time since, unless the history that followed it survives too.
    earlier = [each for each in set_aside if newer and each.covers(source)]
    withheld = {}
    for key in keys.values():
        token = _token(settings[key])
        if token and token.role != "device" and not keep_tokens:
            witnesses = [each for each in newer if key in each.settings] or [
                each for each in earlier if key in each.settings
            ]
            if not (witnesses and all(each.settings[key].value for each in witnesses)):
                withheld[key] = token
                _delete(settings, key)
                settings[WITHHELD_PREFIX + key] = Setting(WITHHELD_PREFIX + key, 1, b"")
    return Outlasting(settings, withheld)


def tokens_in_force(settings: Mapping[str, Setting]) -> list[Token]:
    """Return them oldest first."""
    return sorted(read_all(settings, TOKEN_PREFIX, Token), key=lambda token: token.issued)


def _outlasts(setting: Setting, later: History, source: History, new_roles: Collection[str]) -> bool:
    """`new_roles` are those whose tokens are taken even if the source lacks them."""
    same_site = later.state.cursor_base == source.state.cursor_base
    if not setting.key.startswith(TOKEN_PREFIX):
        return same_site and setting.key.startswith((WITHDRAWAL_PREFIX, RETIREMENT_PREFIX))
    if (token := _token(setting)) is None:
        return WITHHELD_PREFIX + setting.key not in later.settings
    return same_site and (setting.key in source.settings or token.role in new_roles)


def _pass_later_ties(settings: dict[str, Setting], histories: Sequence[History]) -> None:
    """Keep the sets made since, and put the source's in force after them, so that no version repeats."""
    own = ties_in_force(settings)
    later = {
        each.version: each
        for history in histories
        for each in tie_sets(history.settings)
        if each.version > own.version
    }
    if later:
        again = msgspec.structs.replace(own, version=max(later) + 1)
        for each in (own, *later.values(), again):
            key = tie_set_key(each.version)
            settings[key] = Setting(key, 1, msgspec.msgpack.encode(each))
        settings[TIES_KEY] = Setting(TIES_KEY, again.version, msgspec.msgpack.encode(own.ties))


def _precedence(setting: Setting) -> tuple[bool, int]:
    return setting.value is None, setting.version


def _fitted(setting: Setting, saved: State) -> Setting:
    """The reports after the backup are lost, and others will get their ids."""
    if not (setting.key.startswith(WITHDRAWAL_PREFIX) and setting.value):
        return setting
    withdrawal = msgspec.msgpack.decode(setting.value, type=Withdrawal)
    first_report = min(withdrawal.first_report, saved.next_report_id)
    value = msgspec.msgpack.encode(msgspec.structs.replace(withdrawal, first_report=first_report))
    return Setting(setting.key, setting.version, value)


def _token(setting: Setting) -> Token | None:
    return None if setting.value is None else msgspec.msgpack.decode(setting.value, type=Token)


def _id_of(key: str) -> str:
    return token_id_of(key.removeprefix(TOKEN_PREFIX))


def _delete(settings: dict[str, Setting], key: str) -> None:
    settings[key] = Setting(key, settings[key].version + 1)
