"""Finds, follows and proposes runs: lasting sources, with no common onset, located on directions."""
