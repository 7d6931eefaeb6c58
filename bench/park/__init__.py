"""The largest site on separate machines: what runs beside the nodes and the players. See docs/sizing.md."""
