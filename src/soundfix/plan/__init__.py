"""Planning a site before any array is bought: where to drop them, and what to expect."""
