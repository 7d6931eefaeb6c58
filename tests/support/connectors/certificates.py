"""Issues certificates for servers on loopback."""

import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

PEM = serialization.Encoding.PEM


def issue(folder, name, host=None, from_day=-1, to_day=90):
    """Write NAME.pem and NAME.key: a server's under `ca`, or with no host an authority with no key usage."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    signer = serialization.load_pem_private_key((folder / "ca.key").read_bytes(), None) if host else key
    issuer, subject = (x509.Name.from_rfc4514_string(f"CN={text}") for text in ("ca", host or "ca"))
    start, end = (now + datetime.timedelta(days) for days in (from_day, to_day))
    draft = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number(), start, end
    )
    if host:
        entry = x509.IPAddress(ipaddress.ip_address(host)) if host[0].isdigit() else x509.DNSName(host)
        draft = draft.add_extension(x509.SubjectAlternativeName([entry]), False)
    else:
        draft = draft.add_extension(x509.BasicConstraints(True, None), True)
    secret = key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (folder / f"{name}.key").write_bytes(secret)
    (folder / f"{name}.pem").write_bytes(draft.sign(signer, hashes.SHA256()).public_bytes(PEM))
    return folder / f"{name}.pem", folder / f"{name}.key"
