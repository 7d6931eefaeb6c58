"""The `[site]` table of the settings, with its files read: sections, time zone and page."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, tzinfo
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from soundfix.cluster.files.settings import SiteSettings
from soundfix.connectors.sections import Section, read_sections, tidy_name
from soundfix.model.errors import InputError


@dataclass(frozen=True, slots=True)
class Locale:
    """The default has no sections and no page, and keeps UTC."""

    sections: dict[str, Section] = field(default_factory=dict)
    zone: tzinfo = UTC
    page_url: str = ""

    @classmethod
    def read(cls, settings: SiteSettings, node_url: str = "") -> "Locale":
        """`node_url` is where the page is, unless the settings say. Raises `InputError`."""
        try:
            zone = ZoneInfo(settings.time_zone) if settings.time_zone else UTC
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise InputError("`site.time_zone` must be a name such as Africa/Johannesburg, or UTC") from None
        try:
            sections = read_sections(settings.sections.read_bytes()) if settings.sections else {}
        except (InputError, OSError) as error:
            cause = error.strerror if isinstance(error, OSError) else error
            raise InputError(f"cannot use `site.sections`, {settings.sections}: {cause}") from None
        return cls(sections, zone, (settings.page_url or node_url).rstrip("/"))

    def named(self, names: Iterable[str]) -> tuple[Section, ...]:
        """Return these sections, in the file's order. Case does not matter. Raises `InputError`."""
        wanted = {tidy_name(name).casefold(): name for name in names}
        if unknown := wanted.keys() - map(str.casefold, self.sections):
            known = f"only {', '.join(self.sections)}" if self.sections else "as `site.sections` is not set"
            raise InputError(f"the site has no section {wanted[min(unknown)]!r}, {known}")
        return tuple(section for name, section in self.sections.items() if name.casefold() in wanted)

    def time_of(self, time_s: float) -> datetime:
        """Return a time in the site's zone."""
        return datetime.fromtimestamp(time_s, self.zone)

    def link(self, incident: str | None = None) -> str:
        """Return the page's address, opened at an incident if one is given."""
        return self.page_url and f"{self.page_url}/{f'#incident={incident}' if incident else ''}"
