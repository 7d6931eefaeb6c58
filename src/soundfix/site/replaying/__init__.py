"""Runs the districts' calibrators, their planner and the stitcher on a recording's own clock."""
