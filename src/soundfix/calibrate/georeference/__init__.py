"""Puts the working map's frames on the Earth."""
