"""The build hook that puts into a wheel what `scripts/build-wheel` has compiled."""

import os
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ShipCompiled(BuildHookInterface):
    def initialize(self, version, build_data):
        if not (compiled := os.environ.get("SOUNDFIX_COMPILED")):
            return
        for path in Path(compiled).glob("*.nbc"):
            build_data["force_include"][str(path)] = f"soundfix/compiler/shipped/{path.name}"
        # The code is of use only with the libraries that compiled it.
        build_data["dependencies"] += Path(compiled, "pins.txt").read_text().split()
        build_data.update(infer_tag=True, pure_python=False)
