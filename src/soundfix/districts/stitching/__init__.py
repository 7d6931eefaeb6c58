"""Fits the districts' maps and clocks to each other, and to the Earth."""
