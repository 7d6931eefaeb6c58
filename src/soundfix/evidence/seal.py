"""An evidence file's signature. It is the file's last line, and covers every byte before it.

The signature is Ed25519. A key is written as 64 hexadecimal digits.
"""

import re

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from soundfix.model.errors import InputError

_LINE = b"<!-- soundfix evidence, Ed25519 key %s signature %s -->\n"
_LINE_PATTERN = re.compile(_LINE % (b"([0-9a-f]{64})", b"([0-9a-f]{128})"))
_LINE_BYTES = len(_LINE % (bytes(64), bytes(128)))


def public_key(secret: bytes) -> str:
    """Return what an operator publishes, so that anyone can check the site's files."""
    return Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw().hex()


def sign(document: bytes, secret: bytes) -> bytes:
    """Return the document with its last line."""
    signature = Ed25519PrivateKey.from_private_bytes(secret).sign(document)
    return document + _LINE % (public_key(secret).encode(), signature.hex().encode())


def check(file: bytes) -> tuple[bytes, str]:
    """Return the document, and the public key that signed it. Raises `InputError`."""
    document = file[:-_LINE_BYTES]
    if not (found := _LINE_PATTERN.fullmatch(file[-_LINE_BYTES:])):
        raise InputError(
            "the file does not end with a signature: it is not an evidence file, or it has been cut, "
            "added to, or saved again by a browser or an editor"
        )
    key, signature = (bytes.fromhex(digits.decode()) for digits in found.groups())
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, document)
    except InvalidSignature:
        raise InputError("the signature does not match: the file has been altered") from None
    return document, key.hex()
