"""What makes a core that of one part of a site: its ground, its view of history, and its checkpoint."""
