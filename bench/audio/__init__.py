"""Rendered and recorded audio, for `soundfix detect`."""
