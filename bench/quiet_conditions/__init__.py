"""Quiet tied sites under every condition of a real forest: see `python -m bench.quiet_conditions --help`."""
