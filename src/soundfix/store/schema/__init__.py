"""The shapes of what is stored: records, state, blocks and tables."""
