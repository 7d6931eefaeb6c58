"""Data association: decides which reports are of one sound."""
