"""Backs a site up, and restores it."""
