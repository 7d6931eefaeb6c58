"""Tests the map against sounds that it was not fitted to, and takes out what they do not bear out."""
