"""Copying, restoring, comparing and salvaging whole archives."""
