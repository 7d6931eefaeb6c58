"""The site's folder of keys: its certificate authority, a certificate a node, and the first tokens' hashes.

The authority belongs to one site, so a certificate from it proves membership of that site. Its own key is
needed only to add a node, and no node reads it.
"""

import datetime
import ipaddress
import ssl
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from soundfix.cluster.files.origin import write_durably
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.model.errors import InputError
from soundfix.store.ledger.settings import Role, hash_token
from soundfix.store.log.etcd_quorum import Identity

FIRST_TOKENS_FILE = "first-tokens.json"
# Node names have no dot, so none can take this one.
_AUTHORITY = "site.authority"
# A server whose clock is reset, or a site left alone for years, must not lose its peers to a date.
_VALID_FROM = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_VALID_UNTIL = datetime.datetime(9999, 12, 31, tzinfo=datetime.UTC)


def authority_of(keys: Path) -> Path:
    return keys / f"{_AUTHORITY}.pem"


def identity_of(keys: Path, name: str) -> Identity:
    return Identity(authority_of(keys), keys / f"{name}.pem", keys / f"{name}.key")


def has_authority_key(keys: Path) -> bool:
    """The folder where `init` is run has, and its copies for the machines do not."""
    return identity_of(keys, _AUTHORITY).key.exists()


def any_identity(settings: Settings) -> Identity:
    """Any node's key will do, and a machine has only its own."""
    for node in settings.nodes:
        identity = identity_of(settings.keys, node.name)
        if identity.key.exists():
            return identity
    raise InputError(f"{settings.keys} holds no node's key")


def tls_context(identity: Identity, purpose: ssl.Purpose) -> ssl.SSLContext:
    """Returns `Identity.tls`, or raises `InputError`."""
    try:
        return identity.tls(purpose)
    except OSError as error:
        raise InputError(
            f"cannot use {identity.certificate}, its key or its authority: {error}. "
            "`soundfix init` makes them"
        ) from error


def certify(keys: Path, nodes: Sequence[NodeSettings]) -> None:
    """Makes the authority, and a certificate for each node that lacks one for its present host."""
    keys.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = identity_of(keys, _AUTHORITY)
    if not authority.certificate.exists():
        _issue(authority, _AUTHORITY, [x509.BasicConstraints(ca=True, path_length=0), _signing_usage()])
    uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    for node in nodes:
        identity = identity_of(keys, node.name)
        hosts = x509.SubjectAlternativeName([_host_name(node.host)])
        if not identity.certificate.exists() or _certified_hosts(identity) != hosts:
            _issue(identity, node.name, [hosts, uses], issuer=authority)


def save_first_tokens(keys: Path, secret_by_role: Mapping[Role, str]) -> None:
    role_by_hash = {hash_token(secret): role for role, secret in secret_by_role.items()}
    write_durably(keys / FIRST_TOKENS_FILE, msgspec.json.encode(role_by_hash))


def load_first_tokens(keys: Path) -> dict[str, Role]:
    """Returns each first token's role by its hash."""
    path = keys / FIRST_TOKENS_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, Role])
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


def _issue(
    identity: Identity, name: str, extensions: list[x509.ExtensionType], issuer: Identity | None = None
) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    signer = key if issuer is None else serialization.load_pem_private_key(issuer.key.read_bytes(), None)
    assert isinstance(signer, ec.EllipticCurvePrivateKey)
    builder = (
        x509.CertificateBuilder()
        .subject_name(_subject(name))
        .issuer_name(_subject(_AUTHORITY))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALID_FROM)
        .not_valid_after(_VALID_UNTIL)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
        )
    )
    for extension in extensions:
        builder = builder.add_extension(extension, critical=issuer is None)
    pem = serialization.Encoding.PEM
    write_durably(
        identity.key, key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    write_durably(identity.certificate, builder.sign(signer, hashes.SHA256()).public_bytes(pem))


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _certified_hosts(identity: Identity) -> x509.SubjectAlternativeName:
    certificate = x509.load_pem_x509_certificate(identity.certificate.read_bytes())
    return certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value


def _signing_usage() -> x509.KeyUsage:
    return x509.KeyUsage(
        key_cert_sign=True,
        crl_sign=True,
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
