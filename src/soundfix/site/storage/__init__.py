"""What the core asks of stored history, and the history that a replay keeps in memory."""
