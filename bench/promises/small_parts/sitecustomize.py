"""With this folder on a node's PYTHONPATH, Fernmoor is cut into parts as if it were forty times as busy."""

from soundfix.site.parts import layouts

layouts.PART_LOAD_HZ /= 40
