"""Cuts a large site into parts, each of which has a locator of its own."""
