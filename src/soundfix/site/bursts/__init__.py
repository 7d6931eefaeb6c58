"""Finds sounds in the receipts alone, as a witness that does not depend on the map or its clocks."""
