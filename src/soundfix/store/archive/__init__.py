"""Each node's archive: reading, writing and checking it."""
