"""Which cell publishes a sound, and the loans by which a report is in one live event over the whole site."""
