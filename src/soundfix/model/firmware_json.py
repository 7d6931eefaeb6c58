"""JSON as firmware prints it, turned into JSON as the standard has it.

Small devices build their text with `printf`. Only habits with a single possible meaning are mended here.
"""

import math
import re

from soundfix.model.errors import InputError

_STRING = rb'"(?:[^"\\]++|\\.)*+"?'
_TOKEN = re.compile(_STRING + rb"|'[^'\"\\]*+'|[-+.\w]++|,(?=\s*+[}\]])")
_MAX_TOKENS = 400  # Ten times those of a report with every hint. It bounds the work for one line.
# Arduino prints `ovf` for a large number, and MicroPython's `str` gives the other three.
_WORDS = {b"ovf": b"null", b"None": b"null", b"True": b"true", b"False": b"false", b",": b""}
PADDING = b" \t\r\n\0\x1a"
"""What may follow a text: white space, the rest of a C buffer, and the Ctrl-Z that ends a modem's input."""

_STARTS_AS_DOCUMENT = re.compile(rb"(?:\xef\xbb\xbf)?\s*+(?:\[\s*+\{|\{[ \t]*+[\r\n]\s*+\")")
_ONE_LINE_OF_OBJECTS = re.compile(rb"\s*+(?>\{[^\r\n]*?\}[ \t,]*+\{)[^\r\n]*+\s*+\Z")
_UP_TO_BRACE = re.compile(rb'(?:[^"{}]++|' + _STRING + rb")*+(?:[{}]|\Z)")
_BETWEEN_OBJECTS = PADDING + b"[],\xef\xbb\xbf"
_MAX_BRACES = 200_000  # Twenty for each report of the largest request.


def standard_json(text: bytes) -> bytes:
    """Mend numbers such as `nan`, `+1`, `.5` and `007`, single quotes, and a comma before a closing bracket.

    A number that is not finite becomes null.
    """
    return _TOKEN.sub(_standard_token, text.removesuffix(b","), _MAX_TOKENS)


def _standard_token(match: re.Match[bytes]) -> bytes:
    token = match[0]
    if token.startswith(b"'"):
        return b'"' + token[1:-1] + b'"'
    try:
        number = int(token) if token.lstrip(b"+-").isdigit() else float(token)
    except ValueError:
        return _WORDS.get(token, token)
    return repr(number).encode() if isinstance(number, int) or math.isfinite(number) else b"null"


def as_json_lines(body: bytes) -> bytes:
    """Return a body with each object on a line of its own.

    It may be a JSON array, indented objects, or one line of several objects. JSON Lines stay as they are.
    """
    if body.startswith(b'{"') and body.startswith((b"}\n", b"}\r"), body.find(b"}")):
        return body
    if not (_STARTS_AS_DOCUMENT.match(body) or _ONE_LINE_OF_OBJECTS.match(body)):
        return body
    pieces, start, depth = [], 0, 0
    for count, match in enumerate(_UP_TO_BRACE.finditer(body)):
        if count > _MAX_BRACES:
            raise InputError(f"the body has more than {_MAX_BRACES} braces")
        if match[0].endswith(b"{"):
            depth += 1
        elif match[0].endswith(b"}") and not (depth := max(depth - 1, 0)):
            pieces.append(body[start : (start := match.end())].lstrip(_BETWEEN_OBJECTS))
    pieces.append(body[start:].strip(_BETWEEN_OBJECTS))
    return b"\n".join(piece.replace(b"\r", b" ").replace(b"\n", b" ") for piece in pieces)
