"""Calibration on the nodes: districts, the planner and the stitcher, each with its process."""
