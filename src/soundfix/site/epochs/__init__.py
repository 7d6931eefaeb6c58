"""Numbered calibrations as the core reads them, and as clients see them."""
