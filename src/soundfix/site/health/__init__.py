"""Says which arrays and regions are working, and what the calibration is waiting for."""
