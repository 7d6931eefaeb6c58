"""Imports point only downward, and the core does no I/O."""

import ast
import re
from pathlib import Path

import pytest

import soundfix

ROOT = Path(soundfix.__file__).parent
LAYERS = [
    "__main__", "cli", "simulator", "plan", "detect", "forwarder", "client", "web", "connectors",
    "cluster", "evidence", "store", "formats",
    "site", "feed", "districts", "calibrate", "locate", "model", "compiler",
]  # fmt: skip
# Within a layer, from the top down. Its other modules stand above these. Folders on one line are level.
INNER_LAYERS = {
    "cluster": [
        "roles",
        "quorum",
        "serving",
        "front",
        "files",
        "helpers",
        "fork_server",
        "forking",
        "children",
        "vitals",
        "processors",
        "tasks",
        "errors",
    ],
    "calibrate": [
        "epochs",
        "georeference",
        "merge",
        "repair clocks/repair",
        "mapping clocks/site_time",
        "tracking clocks/filters",
        "state clocks/receipts",
        "link",
        "resect",
        "solve",
        "workers",
        "options stage_options",
    ],
    "store": [
        "archive",
        "archive/districts",
        "segments",
        "schema/retention",
        "schema/mirrors",
        "schema/copies",
        "schema/district_epochs",
        "schema/epochs",
        "schema/state_rows",
        "schema/state",
        "schema/district_state",
        "queries/types",
        "schema/records",
        "log",
        "database disk mappings",
        "schema/blocks",
        "schema/versions",
    ],
}
CORE = LAYERS[LAYERS.index("site") : LAYERS.index("compiler")]
# All that the core may import from outside, so that a new way of doing I/O cannot pass unnoticed.
PURE = {
    "array", "bisect", "codecs", "collections", "contextlib", "copy", "dataclasses", "enum", "functools",
    "heapq", "itertools", "math", "operator", "pickle", "re", "statistics", "struct", "typing",
    "unicodedata", "zlib", "cachetools", "msgspec", "numba", "numpy", "pyproj", "scipy", "soundfix",
}  # fmt: skip
# The core may be handed an executor, but never makes one.
INTERFACES = [["concurrent", "futures", "Executor"], ["concurrent", "futures", "Future"]]


def imports(layer):
    for path in [*ROOT.glob(f"{layer}.py"), *ROOT.glob(f"{layer}/**/*.py")]:
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                yield from ((path, alias.name.split(".")) for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{path} has a relative import, which hides its direction"
                yield from ((path, [*node.module.split("."), alias.name]) for alias in node.names)


def test_every_module_is_in_a_layer():
    found = {path.relative_to(ROOT).parts[0].removesuffix(".py") for path in ROOT.rglob("*.py")}
    assert found - {"__init__"} == set(LAYERS)


@pytest.mark.parametrize("layer", LAYERS)
def test_imports_point_downward(layer):
    allowed = set(LAYERS[LAYERS.index(layer) :]) - (set() if layer in ("cli", "simulator") else {"simulator"})
    wrong = [
        (path.name, name) for path, name in imports(layer) if name[0] == "soundfix" and name[1] not in allowed
    ]
    assert wrong == []


@pytest.mark.parametrize("layer", INNER_LAYERS)
def test_imports_within_a_layer_point_downward(layer):
    depths = {part: depth for depth, level in enumerate(INNER_LAYERS[layer], 1) for part in level.split()}
    wrong = [
        (path.name, name)
        for part, depth in depths.items()
        for path, name in imports(f"{layer}/{part}")
        if name[:2] == ["soundfix", layer] and depths.get("/".join(name[2:4]), depths.get(name[2], 0)) < depth
    ]
    assert wrong == []


@pytest.mark.parametrize("layer", CORE)
def test_the_core_has_no_sockets_disks_or_clocks(layer):
    wrong = [
        (path.name, name) for path, name in imports(layer) if name[0] not in PURE and name not in INTERFACES
    ]
    assert wrong == []


def test_no_test_file_is_imported():
    """What several test files need belongs in `tests/support`."""
    tests = Path(__file__).parent
    wrong = [
        (path.name, node.module)
        for path in [*tests.rglob("*.py"), *tests.with_name("bench").rglob("*.py")]
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and re.match(r"(tests\..*\b)?test_", node.module or "")
    ]
    assert wrong == []
