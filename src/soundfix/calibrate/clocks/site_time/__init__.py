"""Puts the time that a frame's clocks share on the service's clock."""
