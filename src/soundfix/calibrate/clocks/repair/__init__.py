"""Finds a clock again after a reboot, a step or an outage."""
