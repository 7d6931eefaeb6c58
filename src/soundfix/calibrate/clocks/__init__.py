"""Everything about the arrays' clocks. It rests on one model.

- A clock is a series of *segments*, each a straight line from the array's time to site time.
- A *receipt* bounds a segment's offset from one side, since no report arrives before it was made.
- A *sound* measures the differences between the offsets of its hearers' segments, and nothing else.

`receipts/` keeps the bounds, `filters/` follows the differences, `site_time/` sets what a frame's clocks
share, and `repair/` decides where segments begin and end.
"""
