"""Calibrates a large site as overlapping districts, and stitches them into one frame and one time."""
