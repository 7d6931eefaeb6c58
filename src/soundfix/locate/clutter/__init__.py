"""Models clutter: the reports that no locatable sound made, such as those of rain and birds."""
