"""Decides which settings a new log takes from other histories than the one that it begins from. No I/O.

What an admin has taken away stays away. A token that can read or administer returns only if the backup's own
log survives, as far as the backup or further, and still has it. Gateways' tokens always do, or their reports
would be lost.
"""

import dataclasses
import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import get_args

import msgspec

from soundfix.cluster.backup.stopped import WITHHELD_PREFIX, History
from soundfix.cluster.files.origin import TRIAL_KEY
from soundfix.evidence.keys import EVIDENCE_KEY, REPLACED_PREFIX, replacement_of, secret_in_force
from soundfix.store.ledger.fix_sets import KNOWN_SOUNDS, TIES, KeptSet, Register, Row
from soundfix.store.ledger.senders import RETIREMENT_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.ledger.settings import TOKEN_PREFIX, Role, Token, token_id_of
from soundfix.store.schema.retention import DAYS_KEY, days_of
from soundfix.store.schema.state import Setting


@dataclass(frozen=True, slots=True)
class Outlasting:
    settings: dict[str, Setting]
    """All those of the new log."""
    withheld: dict[str, Token]
    """By key."""
    unknown: list[str]
    """The ids to revoke that no token has."""
    known_until_s: float
    """Whatever an admin took away after this is not known."""
    has_witness: bool
    """Whether a history at hand has gone on from the source, and so knows what was taken away since."""


def outlast(
    source: History,
    present: Sequence[History],
    set_aside: Sequence[History],
    revoke: Collection[str] = (),
    keep_tokens: bool = False,
    is_trial: bool = False,
) -> Outlasting:
    """`revoke` has ids of tokens. `keep_tokens` is the operator's word that no others have been revoked."""
    histories, newer = [*present, *set_aside], _newer(source, present)
    source = _with_withheld(source, histories)
    settings = _with_later(source, present, set_aside, get_args(Role) if keep_tokens else ("device",))
    keys = {_id_of(key): key for key in settings if key.startswith(TOKEN_PREFIX)}
    _revoke(settings, revoke)
    # A restored copy may be a trial, which never heard of a revocation. It is a witness only on a machine
    # that also has the backup's own log. That alone, if it was set aside, says nothing of the time since.
    witnesses = newer if any(each.covers(source) for each in histories) else []
    # The real site that went on beside a trial is one too, though not of the tokens that the trial issued.
    real = [
        each
        for each in filter(source.is_declared_trial_of, present)
        if _known_until_s(each) >= _known_until_s(source)
    ]
    witnesses, withheld = witnesses or real, {}
    for key in keys.values():
        token, unknown = _token(settings[key]), Setting(key) if real else settings[key]
        is_shown = witnesses and all(each.settings.get(key, unknown).value for each in witnesses)
        if token and token.role != "device" and not (keep_tokens or is_shown):
            withheld[key] = token
            _put(settings, WITHHELD_PREFIX + key, settings[key].value if is_trial else b"")
            _put(settings, key, None)
    return Outlasting(
        settings,
        withheld,
        [each for each in revoke if each not in keys],
        max(map(_known_until_s, (source, *witnesses))),
        bool(witnesses),
    )


def _with_withheld(source: History, histories: Sequence[History]) -> History:
    """Return a trial with the tokens that it left out, so that they are judged afresh.

    A trial of release 0.5.0 did not keep them, but the real site may still have them.
    """
    settings, real = dict(source.settings), list(filter(source.is_declared_trial_of, histories))
    for key in filter(source.has_withheld, source.settings) if source.is_trial() else ():
        kept = [settings[WITHHELD_PREFIX + key], *(each.settings.get(key, Setting(key)) for each in real)]
        if value := next((each.value for each in kept if each.value), None):
            _put(settings, key, value)
            _put(settings, WITHHELD_PREFIX + key, None)
    return dataclasses.replace(source, settings=settings)


def outlast_others(
    source: History, last: Sequence[History], earlier: Sequence[History], revoke: Collection[str]
) -> dict[str, Setting]:
    """Return a restore's settings once it knows each replica's last history, and their earlier ones."""
    settings = _with_later(source, last, earlier, ("device",))
    _revoke(settings, revoke)
    if has_lasting_admin(source.settings) and not has_lasting_admin(settings):
        # There is nobody to give a new secret to, so the admins who revoked the last one stay.
        settings = _with_later(source, last, earlier, ("device", "admin"))
        _revoke(settings, revoke)
    return settings


def lift_doubtful_limit(
    settings: dict[str, Setting],
    source: History,
    last: Sequence[History],
    earlier: Sequence[History],
    replicas: Sequence[Sequence[History]],
    majority: int = 1,
) -> None:
    """Keep reports for ever, unless enough of the replicas' folders have the log that was last in service.

    A confirmed change is on a majority of the disks, so fewer can all have missed it. `majority` is by the
    present settings, which may have more or fewer replicas than that log had.
    """
    latest = _last_in_service(source, last, earlier)
    count = sum(any(each.shares_log(log) for each in folder for log in latest[:1]) for folder in replicas)
    num_replicas = max((each.num_replicas for each in latest), default=0)
    if num_replicas != 1 and count < max(majority, 2, num_replicas // 2 + 1):
        keep_reports(settings, None)


def _revoke(settings: dict[str, Setting], ids: Collection[str]) -> None:
    for key in [key for key in settings if key.startswith(TOKEN_PREFIX) and _id_of(key) in ids]:
        _put(settings, key, None)


def _newer(source: History, histories: Sequence[History]) -> list[History]:
    return [each for each in histories if each.covers(source) or _followed(each, source)]


def _followed(history: History, source: History) -> bool:
    """A real history goes on beside a trial, whichever began first."""
    return source.is_declared_trial_of(history) or (
        history.began_after(source) and not history.was_trial_of(source)
    )


def _with_later(
    source: History, present: Sequence[History], set_aside: Sequence[History], new_roles: Collection[str]
) -> dict[str, Setting]:
    settings, histories = dict(source.settings), [*present, *set_aside]
    last = _last_in_service(source, present, set_aside)
    if latest := last_history(source, present, set_aside):
        keep_reports(settings, days_of(latest.settings))
    for later in last:
        for key, setting in later.settings.items():
            is_limit = key.startswith(TOKEN_PREFIX) and key in settings and setting.value
            if is_limit or key.startswith((WITHDRAWAL_PREFIX, RETIREMENT_PREFIX)):
                then = settings.get(key, Setting(key))
                if setting.version >= then.version and (then.value or not is_limit):
                    settings[key] = _fitted(setting, later, source)
                elif is_limit and not later.shares_log(source) and _limited_s(setting) > _limited_s(then):
                    settings[key] = Setting(key, then.version + 1, setting.value)
    # If another site's backup was restored by mistake, the gateways' latest tokens have been set aside.
    newer, roles = (
        (found, new_roles) if (found := _newer(source, present)) else (_newer(source, set_aside), ["device"])
    )
    for later in sorted(newer, key=_recency, reverse=True):
        for key, setting in later.settings.items():
            if key.startswith(TOKEN_PREFIX) and (token := _token(setting)) and token.role in roles:
                settings.setdefault(key, setting)
    for other in histories:
        for key, setting in other.settings.items():
            is_revoked = not setting.value and not other.has_withheld(key)
            if key.startswith(TOKEN_PREFIX) and is_revoked:
                # Even a trial's word keeps a reader out, but it must not cut a real gateway off.
                token = _token(settings.get(key, setting))
                if not (token and token.role == "device" and other.was_trial_of(source)):
                    settings[key] = Setting(key, max(setting.version, settings.get(key, setting).version))
    own = [each for each in histories if each.state.cursor_base == source.state.cursor_base]
    real = [each for each in own if not each.was_trial_of(source)]
    _pass_later_sets(TIES, source, settings, real)
    _pass_later_sets(KNOWN_SOUNDS, source, settings, real)
    _keep_replaced_keys_out(settings, real)
    _keep_real_key(settings, list(filter(source.is_declared_trial_of, real)))
    return settings


def _keep_replaced_keys_out(settings: dict[str, Setting], histories: Sequence[History]) -> None:
    """If the source's evidence key has been replaced, take its successor, which may have been published."""
    for history in histories:
        settings.update(each for each in history.settings.items() if each[0].startswith(REPLACED_PREFIX))
    for history in sorted(histories, key=_recency, reverse=True):
        if not secret_in_force(settings) and (successor := secret_in_force(history.settings)):
            _put(settings, EVIDENCE_KEY, successor)


def _keep_real_key(settings: dict[str, Setting], histories: Sequence[History]) -> None:
    """A trial that could not open its backup's evidence key has made one, which nobody has published."""
    for history in sorted(histories, key=_recency, reverse=True):
        if (secret := secret_in_force(history.settings)) and replacement_of(secret) not in settings:
            if secret != secret_in_force(settings):
                _put(settings, EVIDENCE_KEY, secret)
            return


def keep_reports(settings: dict[str, Setting], days: int | None) -> None:
    """See that reports are kept for at least so many days, or with None for ever.

    A limit is never shortened, since the restore may be meant to bring back what a mistyped one deleted.
    """
    if (own := days_of(settings)) is not None and (days is None or days > own):
        _put(settings, DAYS_KEY, None if days is None else msgspec.msgpack.encode(days))


def tokens_in_force(settings: Mapping[str, Setting]) -> list[Token]:
    """Return them oldest first."""
    return sorted(read_all(settings, TOKEN_PREFIX, Token), key=lambda token: token.issued)


def has_lasting_admin(settings: Mapping[str, Setting]) -> bool:
    """Return whether an admin's token never expires. Any other would only put off a lock-out."""
    return any(token.role == "admin" and token.expires is None for token in tokens_in_force(settings))


def last_history(source: History, present: Sequence[History], set_aside: Sequence[History]) -> History | None:
    """Return the furthest of the log that was last in service, unless the source has all of it."""
    last = max(_last_in_service(source, present, set_aside), key=_recency, default=None)
    return None if last is None or source.covers(last) else last


def _last_in_service(
    source: History, present: Sequence[History], set_aside: Sequence[History]
) -> list[History]:
    """Return the copies of the one log that has the last word: counts of writes mean nothing between logs."""
    histories = [*present, *set_aside]
    has_real = any(map(source.is_declared_trial_of, histories))
    for group in (present, set_aside):
        candidates = [each for each in group if each.shares_log(source) or _followed(each, source)]
        if candidates := [each for each in candidates if not (has_real and each.is_trial())]:
            last = max(candidates, key=_recency)
            return [each for each in histories if each.shares_log(last)]
    return []


def _recency(history: History) -> tuple[float, int, int]:
    return history.state.active_s, history.state.floor_cursor, history.state.position


def _known_until_s(history: History) -> float:
    if mark := history.settings.get(TRIAL_KEY, Setting(TRIAL_KEY)).value:
        return float(mark)
    return max([history.state.active_s, *(token.issued for token in tokens_in_force(history.settings))])


def _pass_later_sets(
    register: Register[Row], source: History, settings: dict[str, Setting], histories: Sequence[History]
) -> None:
    """Keep the sets made since, and put the source's in force after them, so that no version repeats."""
    own = register.in_force(settings)
    later = {
        each.version: each
        for history in histories
        for each in register.history(history.settings)
        # The command may have given the source's set a version that only another machine knew to be taken.
        if each.version > own.version
        or (each.version == own.version and each != own and history.covers(source))
    }
    # Histories that forked may each have given a version to a set of their own.
    kept = [each.pieces for each in (*register.history(settings), *later.values())]
    for each in (each for history in histories for each in reversed(register.history(history.settings))):
        if each.pieces and each.pieces not in kept:
            kept.append(each.pieces)
            version = max([own.version, *later]) + 1
            later[version] = KeptSet(
                version, each.pieces, each.time, each.by, undo=own.version, token=each.token
            )
    if later:
        for history in histories:
            blocks = (
                each for each in history.settings.values() if each.key.startswith(register.block_prefix)
            )
            settings.update((block.key, block) for block in blocks)
        again = msgspec.structs.replace(own, version=max(later) + 1)
        for each in (own, *later.values(), again):
            key = register.set_key(each.version)
            settings[key] = Setting(key, 1, msgspec.msgpack.encode(each))
        settings[register.key] = Setting(register.key, again.version, msgspec.msgpack.encode(own.pieces))


def _fitted(setting: Setting, later: History, source: History) -> Setting:
    """The reports after the backup are lost, and others will get their ids. In another log, others have."""
    if not (setting.key.startswith(WITHDRAWAL_PREFIX) and setting.value):
        return setting
    withdrawal = msgspec.msgpack.decode(setting.value, type=Withdrawal)
    if own := source.settings.get(setting.key, Setting(setting.key)).value:
        first_report = msgspec.msgpack.decode(own, type=Withdrawal).first_report
    else:
        first_report = later.shares_log(source) * min(withdrawal.first_report, source.state.next_report_id)
    value = msgspec.msgpack.encode(msgspec.structs.replace(withdrawal, first_report=first_report))
    return Setting(setting.key, setting.version, value)


def _token(setting: Setting) -> Token | None:
    return None if setting.value is None else msgspec.msgpack.decode(setting.value, type=Token)


def _limited_s(setting: Setting) -> float:
    """A revocation is later than any limit."""
    return token.limited_s if (token := _token(setting)) else math.inf


def _id_of(key: str) -> str:
    return token_id_of(key.removeprefix(TOKEN_PREFIX))


def _put(settings: dict[str, Setting], key: str, value: bytes | None) -> None:
    settings[key] = Setting(key, settings.get(key, Setting(key)).version + 1, value)
