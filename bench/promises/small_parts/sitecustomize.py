"""With this folder on a node's PYTHONPATH, Fernmoor is cut into parts as if it were forty times as busy."""

from soundfix.cluster.files.settings import PartsSettings
from soundfix.site.balancing.loads import PartOptions

PartsSettings.options = lambda given: PartOptions(load_hz=given.load_hz / 40, settle_s=20.0)
