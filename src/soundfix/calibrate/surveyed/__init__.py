"""Starts a site from a survey and true clocks, so that it locates from its first sound."""
