"""The OpenAPI document, made from the calls' own declarations."""

import importlib.metadata
import inspect
from collections.abc import Sequence
from typing import Any

import msgspec

from soundfix.model.report import Report
from soundfix.site.epochs.calibration_lines import ArrayLine
from soundfix.store.queries.export import StoredReport
from soundfix.web.calls import Call, Failure

# These are carried as JSON Lines, which OpenAPI 3.1 cannot describe in place.
_LINE_TYPES = (Report, StoredReport, ArrayLine)


def openapi(calls: Sequence[Call]) -> dict[str, Any]:
    """Return the document."""
    bodies = [body for call in calls for body in (call.takes, call.gives) if isinstance(body, type)]
    types = [Failure, *_LINE_TYPES, *bodies]
    references, schemas = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    schema_of = dict(zip(types, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for call in calls:
        paths.setdefault(call.path, {})[call.method.lower()] = _operation(call, schema_of)
    return {
        "openapi": "3.1.0",
        "info": {"title": "soundfix", "version": importlib.metadata.version("soundfix")},
        "paths": paths,
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(call: Call, schema_of: dict[Any, Any]) -> dict[str, Any]:
    def content(body: Any) -> dict[str, Any]:
        if isinstance(body, str):
            return {"content": {body: {"schema": {"type": "string"}}}}
        return {"content": {"application/json": {"schema": schema_of[body]}}}

    text = {"schema": {"type": "string"}}
    parameters = [
        {"name": name, "in": "query", "description": use, **text} for name, use in call.query.items()
    ]
    in_path = [{"name": "id", "in": "path", "required": True, **text}] if "{id}" in call.path else []
    success = (
        {"200": {"description": "Done", **content(call.gives)}}
        if call.gives
        else {"204": {"description": "Done"}}
    )
    refusal = {"description": "Refused. After 429 or 503, send again to any node.", **content(Failure)}
    return {
        "operationId": call.handler.__name__,
        "summary": inspect.getdoc(call.handler),
        "security": [{"token": [call.role]}] if call.role else [],
        "parameters": [*in_path, *parameters],
        "responses": {**success, "default": refusal},
        **({"requestBody": {"required": True, **content(call.takes)}} if call.takes else {}),
    }
