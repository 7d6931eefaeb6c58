"""Turns the locators' proposals into the feed's lines, events and incidents."""
