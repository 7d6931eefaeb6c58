"""What the calibrator knows: the working map, the sounds that it has heard, and the work done."""
