"""Fits a sound's position to its reports, and makes its ellipse."""
