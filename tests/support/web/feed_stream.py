"""Lines enough to fill a client's buffers."""

BULK = [("a" * 60, 1, number) for number in range(100)]  # makes an admin's line 7 kB
