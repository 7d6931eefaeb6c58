"""Places single arrays: new ones, rebooted ones, and those that have changed."""
