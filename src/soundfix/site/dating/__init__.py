"""Bounds the time at which each sound was made."""
