"""Cuts a site into parts by its load, and shares the seats among its machines."""
