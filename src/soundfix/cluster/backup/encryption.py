"""Keeps a stored backup's secrets from whoever holds only the store. Every call blocks.

The secrets are the evidence key, the tools' and brokers' settings with the files that they name, the HTTPS
files and the monitor's address. They are encrypted, by HPKE, for the keys that the site already has: its
authority's, whose certificate every machine holds, and those of the nodes. So a site has no new key to make
or to copy about. History stays readable with no key, since the keys may be lost with the site.
"""

import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from soundfix.cluster.files.carried import Carried, Encrypted
from soundfix.cluster.files.keys import authority_of, identity_of
from soundfix.cluster.files.settings import Settings
from soundfix.evidence.keys import EVIDENCE_KEY
from soundfix.evidence.seal import public_key
from soundfix.model.errors import InputError
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import install, new_draft, remove_archive
from soundfix.store.database import connect
from soundfix.store.recovery.archive_files import read_enclosure
from soundfix.store.schema.blocks import seal
from soundfix.store.schema.state import Setting

_SUITE = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_PURPOSE = b"soundfix backup secrets"


class _Secrets(msgspec.Struct):
    carried: Carried
    evidence_key: Setting | None


class Decrypted(NamedTuple):
    carried: Carried
    evidence_key: Setting | None
    lacking: list[str]
    """The secrets that no key has opened, in words."""


def encrypt_secrets(plain: Path, destination: Path, settings: Settings) -> None:
    """Write a backup again with its secrets encrypted. That changes `plain`, which must have no segments."""
    carried = read_enclosure(plain, Carried)
    assert carried, "a site with settings has them in its backup"
    with contextlib.closing(Archive(plain)) as archive:
        evidence_key = archive.settings().get(EVIDENCE_KEY)
    public, names = carried.without_secrets()
    if evidence_key and evidence_key.value:
        names.append(f"the evidence key whose public half is {public_key(evidence_key.value)}")
    message = msgspec.msgpack.encode(_Secrets(replace(carried, uplinks=[]), evidence_key))
    certificates = [identity_of(settings.keys, node.name).certificate for node in settings.nodes]
    readers = [_public_key(each) for each in (authority_of(settings.keys), *certificates) if each.exists()]
    public.encrypted = Encrypted(names, [_SUITE.encrypt(message, each, _PURPOSE) for each in readers])
    draft = new_draft(destination)
    try:
        with contextlib.closing(connect(plain)) as db:
            db.execute("UPDATE enclosure SET block = ?", [seal(public)])
            if evidence_key:
                blank = seal(replace(evidence_key, value=None))
                db.execute("UPDATE settings SET block = ? WHERE key = ?", [blank, EVIDENCE_KEY])
            # The old values may still be in the file's free space, which this leaves behind.
            db.execute("VACUUM INTO ?", [draft.resolve().as_uri()])
        install(draft, destination)
    finally:
        remove_archive(draft)


def has_no_plain_secrets(backup: Path) -> bool:
    carried = read_enclosure(backup, Carried)
    return bool(carried and carried.encrypted)


def decrypt_secrets(carried: Carried, keys: Path) -> Decrypted:
    """Try every key in a folder. Settings that were never encrypted come back as they are."""
    if carried.encrypted is None:
        return Decrypted(carried, None, [])
    for key in map(_private_key, sorted(keys.glob("*.key"))):
        for copy in carried.encrypted.copies:
            with contextlib.suppress(InvalidTag):
                found = msgspec.msgpack.decode(_SUITE.decrypt(copy, key, _PURPOSE), type=_Secrets)
                return Decrypted(replace(found.carried, uplinks=carried.uplinks), found.evidence_key, [])
    return Decrypted(replace(carried, encrypted=None), None, carried.encrypted.names)


def _public_key(certificate: Path) -> ec.EllipticCurvePublicKey:
    with contextlib.suppress(ValueError):
        key = x509.load_pem_x509_certificate(certificate.read_bytes()).public_key()
        if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
            return key
    raise InputError(f"{certificate} is not a certificate that `soundfix init` has made")


def _private_key(path: Path) -> ec.EllipticCurvePrivateKey:
    with contextlib.suppress(ValueError, TypeError):
        key = serialization.load_pem_private_key(path.read_bytes(), None)
        if isinstance(key, ec.EllipticCurvePrivateKey) and isinstance(key.curve, ec.SECP256R1):
            return key
    raise InputError(f"{path} is not a key that `soundfix init` has made: move it out of that folder")
