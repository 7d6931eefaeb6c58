"""Alerts as Standard Webhooks. An incident's opening always has the same `webhook-id`, whoever sends it."""

import base64
import math
from datetime import UTC, datetime

import msgspec
from standardwebhooks.webhooks import Webhook

from soundfix.cluster.files.settings import WebhookSettings
from soundfix.cluster.files.tls import Renewable
from soundfix.connectors.access import read_secret
from soundfix.connectors.alert import Alert, Memo, Notice, Traits, Undelivered
from soundfix.connectors.http import EXTRA_SHOTS, MAX_REST_S, HttpTool
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError
from soundfix.site.feed.incidents import Incident

_MIN_SECRET_BYTES = 24  # the standard's least
_GONE = 410


class WebhookTool(HttpTool):
    """One endpoint."""

    traits = Traits(drops_repeats=True, extra_shots=EXTRA_SHOTS)

    def __init__(self, settings: WebhookSettings) -> None:
        super().__init__(settings)
        self.address = settings.url
        self._signer = Renewable([settings.secret_file], lambda: Webhook(_read_key(settings)))

    def can_show(self, incident: Incident) -> bool:
        return True

    async def send(self, alert: Alert, memo: Memo) -> None:
        """Post the alert."""
        incident = alert.incident
        message_id = f"{incident.incident}-{'opened' if alert.news == 'opened' else alert.revision}"
        data = {**msgspec.to_builtins(incident), "revision": str(alert.revision), "title": alert.title}
        extras = {"link": alert.link, "sections": alert.sections, "lost": alert.is_lost}
        data |= {key: value for key, value in extras.items() if value}
        # A receiver takes an update of an incident that it lacks for an opening.
        news = "amended" if alert.may_predate_tool and alert.news == "updated" else alert.news
        await self._post(message_id, f"incident.{news}", incident.published, data, alert.time_s)

    async def notify(self, notice: Notice, time_s: float, memo: Memo) -> None:
        """Post the notice."""
        news = "ended" if notice.over else "began" if notice.revision == 1 else "updated"
        await self._post(f"{notice.id}-{notice.revision}", f"notice.{news}", time_s, notice, time_s)

    async def _post(self, message_id: str, kind: str, dated_s: float, data: object, now_s: float) -> None:
        """Each try is signed afresh, so that a late one is not taken for a replay."""
        now = datetime.fromtimestamp(now_s, UTC)
        body = msgspec.json.encode({"type": kind, "timestamp": format_time(dated_s), "data": data})
        headers = {
            "webhook-id": message_id,
            "webhook-timestamp": str(math.floor(now.timestamp())),
            "webhook-signature": self._signer().sign(message_id, now, body),
        }
        answer = await self._call("POST", self.address, headers, body)
        if answer.status == _GONE:
            raise Undelivered(f"it answered 410, so it is tried only every {MAX_REST_S} s", MAX_REST_S)
        answer.check()


def _read_key(settings: WebhookSettings) -> bytes:
    secret = read_secret(settings.secret_file, "alerts.secret_file").removeprefix("whsec_")
    try:
        key = base64.b64decode(secret + "=" * (-len(secret) % 4), validate=True)
    except ValueError:
        key = b""
    if len(key) < _MIN_SECRET_BYTES:
        raise InputError(
            f"`alerts.secret_file`, {settings.secret_file}, must hold whsec_ "
            f"and then at least {_MIN_SECRET_BYTES} random bytes in base64"
        )
    return key
