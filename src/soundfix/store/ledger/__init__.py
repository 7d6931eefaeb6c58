"""The state machine that every node runs over the log."""
