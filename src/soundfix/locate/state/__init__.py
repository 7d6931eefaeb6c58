"""What a locator holds: its recent reports and tracks, and the calibration that it reads them with."""
