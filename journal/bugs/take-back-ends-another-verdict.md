# "Take back False" can end a Confirmed (open)

An independent test of the map (by a model) found it. With no network, the button stays after the ranger has tapped
Confirmed, and then ends that. "Send it anyway" also ends a verdict that came after the one that the banner named.

**Cause.** A take-back does not name the verdict that it ends, and `release` drops the check of what was shown. The
expected failure is in `tests/web/test_map_page_touch.py`.
