"""Locates afterwards what the live locator could not, and corrects what it got wrong."""
