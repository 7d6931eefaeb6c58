"""Joins the maps of cells that calibrate apart into one frame, by the arrays that they share."""
