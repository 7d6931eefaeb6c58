"""What all compiled steps share: how they are compiled, and how their records lie in memory."""
