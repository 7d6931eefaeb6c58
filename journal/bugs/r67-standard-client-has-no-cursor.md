# A standard client with no cursor missed lines

- **Found by** an audit of release 0.3.0 (by a model).
- **How it showed.** Cut off before its first location, it resumed from the present.
- **Cause.** Its place came only in comments, which such a client ignores. An event with only an `id` makes some of them
  yield an empty event.
- **Fix.** The `id` comes first, with no blank line, and so goes with the first region event. A site with no regions has no
  such event, and no lines either until it has.
- **Test.** `tests/web/test_feed_stream.py`: `test_a_standard_client_with_no_cursor_learns_its_place_with_its_first_event`.
