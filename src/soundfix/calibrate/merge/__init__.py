"""Joins frames that have come to share sounds."""
