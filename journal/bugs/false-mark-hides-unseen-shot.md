# A false mark hid a shot that the ranger had never seen

- **Found by** an independent test of the clients (by a model).
- **How it showed.** An earlier sound became a gunshot and joined an incident that was marked false, which stayed hidden.
- **Cause.** A sound was dated by its event's id, and not by when it joined.
- **Fix.** Incidents have `joined_cursor`, which the service and the page compare a mark with.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_mark_does_not_cover_an_earlier_sound_that_joins_later`.
