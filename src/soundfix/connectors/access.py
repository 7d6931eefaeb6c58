"""What a connector needs to reach another server: its secrets and its TLS."""

import ssl
from pathlib import Path

from soundfix.cluster.files.settings import TlsSettings
from soundfix.cluster.files.tls import Renewable, client_context
from soundfix.model.errors import InputError


def read_secret(path: Path, key: str) -> str:
    """Return the one line that the file holds. `key` names the setting in a refusal."""
    try:
        secret = path.read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else "it is not text"
        raise InputError(f"cannot read `{key}`, {path}: {cause}") from None
    if not secret or not secret.isprintable():
        raise InputError(f"`{key}`, {path}, must hold one line")
    return secret


def renewable_secret(path: Path, key: str) -> Renewable[str]:
    """Return `read_secret` of a file that may be replaced."""
    return Renewable([path], lambda: read_secret(path, key))


def client_tls(settings: TlsSettings) -> Renewable[ssl.SSLContext]:
    """Return a context that verifies the server, and shows a certificate of ours if one is set."""

    def load() -> ssl.SSLContext:
        try:
            context = client_context(settings.ca, settings.server_name)
            if settings.certificate:
                # Without a password given, OpenSSL would ask for that of an encrypted key at the terminal.
                context.load_cert_chain(settings.certificate, settings.key, password="")
        except OSError as error:
            raise InputError(f"cannot use `ca`, `certificate` or `key` of {settings.name}: {error}") from None
        return context

    return Renewable([settings.ca, settings.certificate, settings.key], load)
