"""The key that signs evidence files, and those that it has replaced, as settings of the ledger.

A replaced key leaves only its public half, in the name of a setting that is never deleted. So histories are
reconciled by taking all of those, as with revoked tokens.
"""

from collections.abc import Mapping

import msgspec

from soundfix.evidence.seal import public_key
from soundfix.store.schema.state import Setting

EVIDENCE_KEY = "evidence-key"
"""The secret of an Ed25519 key."""
SECRET_BYTES = 32
REPLACED_PREFIX = "replaced-evidence-key/"
"""By a public key, when it was replaced."""


def replacement_of(secret: bytes) -> str:
    """Return the setting that marks this key as replaced."""
    return REPLACED_PREFIX + public_key(secret)


def secret_in_force(settings: Mapping[str, Setting]) -> bytes | None:
    """Return None if the site has no key yet, or only one that another history has replaced."""
    secret = settings.get(EVIDENCE_KEY, Setting(EVIDENCE_KEY)).value
    return secret if secret and replacement_of(secret) not in settings else None


def replaced_keys(settings: Mapping[str, Setting]) -> dict[str, float]:
    """Return when each earlier public key was replaced."""
    return {
        key.removeprefix(REPLACED_PREFIX): msgspec.msgpack.decode(setting.value, type=float)
        for key, setting in settings.items()
        if key.startswith(REPLACED_PREFIX) and setting.value
    }
