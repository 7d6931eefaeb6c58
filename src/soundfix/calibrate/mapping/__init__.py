"""Founds frames, firms them up, joins them, and keeps refining them."""
