"""What the times of receipt say of a clock, with no sound located."""
