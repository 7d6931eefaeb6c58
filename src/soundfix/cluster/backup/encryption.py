"""Keeps a stored backup's secrets from whoever holds only the store. Every call blocks.

The secrets are the evidence key, the tools' and brokers' settings with the files that they name, the HTTPS
files and the monitor's address. They are encrypted, by HPKE, for the keys that the site already has: its
authority's, whose certificate every machine holds, and those of the replicas and of this machine's nodes. So
a site has no new key to make or to copy about. History stays readable with no key, since the keys may be lost
with the site.
"""

import contextlib
import logging
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from soundfix.cluster.files.carried import Carried, Encrypted
from soundfix.cluster.files.keys import authority_of, identity_of
from soundfix.cluster.files.settings import Settings
from soundfix.evidence.keys import EVIDENCE_KEY
from soundfix.evidence.seal import public_key
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import install, new_draft, remove_archive
from soundfix.store.database import connect
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.recovery.archive_files import read_enclosure
from soundfix.store.schema.blocks import seal
from soundfix.store.schema.state import Setting

CERTIFICATE_PREFIX = "certificates/"
"""Before a replica's name, the value that has its certificate. Each machine's folder has only its own."""
_SUITE = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_PURPOSE = b"soundfix backup secrets"

_logger = logging.getLogger(__name__)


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
        evidence_key = (stored := archive.settings()).get(EVIDENCE_KEY)
    public, names = carried.without_secrets()
    if evidence_key and evidence_key.value:
        names.append(f"the evidence key whose public half is {public_key(evidence_key.value)}")
    message = msgspec.msgpack.encode(_Secrets(replace(carried, uplinks=[]), evidence_key))
    readers = _readers(settings, stored)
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
    for key in _private_keys(keys):
        for copy in carried.encrypted.copies:
            with contextlib.suppress(InvalidTag):
                found = msgspec.msgpack.decode(_SUITE.decrypt(copy, key, _PURPOSE), type=_Secrets)
                return Decrypted(replace(found.carried, uplinks=carried.uplinks), found.evidence_key, [])
    return Decrypted(replace(carried, encrypted=None), None, carried.encrypted.names)


def _readers(settings: Settings, stored: Mapping[str, Setting]) -> list[ec.EllipticCurvePublicKey]:
    """History matters more than the secrets, so a certificate that cannot be used stops no backup."""
    authority, certificates = authority_of(settings.keys), list[x509.Certificate]()
    for path in (authority, *(identity_of(settings.keys, node.name).certificate for node in settings.nodes)):
        with contextlib.suppress(OSError, ValueError):
            certificates.append(x509.load_pem_x509_certificate(path.read_bytes()))
    for node in settings.replicas:
        if (shared := stored.get(VALUE_PREFIX + CERTIFICATE_PREFIX + node.name)) and shared.value:
            # One from before the site's keys were replaced may be that of a stolen key.
            with contextlib.suppress(OSError, ValueError, TypeError, InvalidSignature):
                certificate = x509.load_pem_x509_certificate(shared.value)
                certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(authority.read_bytes()))
                certificates.append(certificate)
    keys = (each.public_key() for each in dict.fromkeys(certificates))
    readers = [key for key in keys if isinstance(key, ec.EllipticCurvePublicKey) and _is_p256(key.curve)]
    if not readers:
        _logger.warning(
            "the backup lacks its secrets, since %s has no certificate to encrypt for", settings.keys
        )
    return readers


def _private_keys(folder: Path) -> Iterator[ec.EllipticCurvePrivateKey]:
    """The folder may also have other programs' keys, or another user's, or a damaged one."""
    for path in sorted(folder.glob("*.key")):
        with contextlib.suppress(OSError, ValueError, TypeError, UnsupportedAlgorithm):
            key = serialization.load_pem_private_key(path.read_bytes(), None)
            if isinstance(key, ec.EllipticCurvePrivateKey) and _is_p256(key.curve):
                yield key


def _is_p256(curve: ec.EllipticCurve) -> bool:
    return isinstance(curve, ec.SECP256R1)
