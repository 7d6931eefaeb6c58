# Restating hid a line's marks of doubt

The promise check found 17 look-ups whose answer was not the feed's line, in `cut_site` with seed 6101. Restating had begun
to set or clear `unconfirmed`, as it already did `z_unsure`, but `as_published` kept neither. So history could not show
whether the feed had doubted a line. The feed itself never changed.

`as_published` now has both. The rule still rebuilds the feed's whole line from each answer, and now takes these two fields
from `as_published`. `web/test_restated_history.py` has the case.
