"""TLS with parties outside the site, from files that are renewed while a node runs.

A certificate, a key or a secret is read when the node starts, so that a mistake stops it then. It is read
again whenever its file changes. If the new file cannot be used, the old content stays in use.
"""

import logging
import ssl
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Generic, TypeVar

from soundfix.model.errors import InputError

_Content = TypeVar("_Content")

_logger = logging.getLogger(__name__)


class Renewable(Generic[_Content]):
    """What `load` makes of some files. Call it for the present content. `load` raises `InputError`."""

    def __init__(self, paths: Iterable[Path | None], load: Callable[[], _Content]) -> None:
        self._paths, self._load = [path for path in paths if path], load
        self._versions = self._read_versions()
        self._content = load()

    def __call__(self) -> _Content:
        if (versions := self._read_versions()) != self._versions:
            self._versions = versions
            try:
                self._content = self._load()
                _logger.info("now using the new %s", " and ".join(map(str, self._paths)))
            except InputError as error:
                # A certificate and its key are not replaced at the same instant, so this may soon pass.
                _logger.warning("keeping the earlier files in use: %s", error)
        return self._content

    def _read_versions(self) -> list[tuple[int, ...]] | None:
        try:
            return [(each.st_ino, each.st_ctime_ns, each.st_size) for each in map(Path.stat, self._paths)]
        except OSError:
            return None


class _ClientContext(ssl.SSLContext):
    """Checks a server's certificate against `server_name`, if that is set, whatever the address."""

    server_name: str | None = None

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        return super().wrap_socket(*arguments, **self._named(options))

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return super().wrap_bio(*arguments, **self._named(options))

    def _named(self, options: dict[str, Any]) -> dict[str, Any]:
        return options | {"server_hostname": self.server_name} if self.server_name else options


def client_context(ca: Path | None, server_name: str | None = None) -> ssl.SSLContext:
    """Return a context that trusts `ca`, or else the machine's authorities. Raises `OSError`.

    It is the same on every Python. From 3.13 on, the default context refuses the private authorities that
    brokers' manuals make, which have no key usage.
    """
    context = _ClientContext(ssl.PROTOCOL_TLS_CLIENT)
    context.server_name = server_name
    # With this, `ca` may also be an intermediate authority or the server's own certificate.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    if ca:
        context.load_verify_locations(ca)
    else:
        context.load_default_certs()
    return context


def server_context(certificate: Path, key: Path | None) -> ssl.SSLContext:
    """Return a context that shows this certificate to clients."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        # Without a password given, OpenSSL would ask for that of an encrypted key at the terminal.
        context.load_cert_chain(certificate, key, password="")
    except OSError as error:
        raise InputError(f"cannot use `http.certificate` and `http.key`: {error}") from error
    return context


def clients_context(certificate: Path | None, key: Path | None) -> Renewable[ssl.SSLContext] | None:
    """Return what gives the `server_context` of these files as they stand, if there is a certificate."""
    if certificate is None:
        return None
    return Renewable([certificate, key], lambda: server_context(certificate, key))


def lifetime_s(certificate: Path, is_bundle: bool) -> tuple[float, float]:
    """Return when a PEM file's certificate begins and ends. Raises `OSError` or `ValueError`.

    Of a chain it is the first. Of a bundle of authorities, it is the one that ends last.
    """
    from cryptography import x509  # An array uses this module, and does not install that.

    every = x509.load_pem_x509_certificates(certificate.read_bytes())
    first = max(every, key=lambda each: each.not_valid_after_utc) if is_bundle else every[0]
    return first.not_valid_before_utc.timestamp(), first.not_valid_after_utc.timestamp()


def explain(error: Exception) -> str:
    """Return why a connection failed, with the setting that mends a certificate's refusal."""
    cause = str(error) or type(error).__name__
    if "mismatch, certificate is not valid for" in cause:
        return f"{cause}. If this is the right server, set `server_name` to the name in its certificate"
    if "CERTIFICATE_VERIFY_FAILED" in cause and "expired" not in cause:
        return f"{cause}. If the server has a private authority, give its certificate as `ca`"
    return cause
