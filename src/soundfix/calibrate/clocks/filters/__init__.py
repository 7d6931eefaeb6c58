"""Follows calibrated clocks as they drift."""
