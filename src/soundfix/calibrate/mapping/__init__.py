"""Founds frames, firms them up,  and keeps refining them."""
