"""Weighs a bang on the ground against other sources: bullets, aircraft, thunder and saws."""
