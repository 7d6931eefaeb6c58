"""The map that starts from the ties, and that every sound sharpens."""
