"""Cuts a site into districts, from ties, from the map, or from which arrays hear the same sounds."""
