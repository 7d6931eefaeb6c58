"""Turns the working map into epochs."""
