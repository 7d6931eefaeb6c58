# A repeated retraction resolved an event that rangers had reopened

- **Found by** An independent test of the clients and connectors (by a model).
- **How it showed.** A minute after the retraction, "Real: patrol found a carcass" was resolved again, as `RETRACTED`.
- **Cause.** Only the three late repeats left a renamed event alone.
- **First fix.** A retraction with no line of the feed behind it only checks. The place stores that as a bit, so that a successor still makes a retraction that is owed. A write carries no title unless it changes it, so a late one cannot pass for a ranger's.
- **Fix.** That left a gap, which [the record of what each tool was told](../what-a-tool-was-told.md) closed. An event that rangers reopen under its first title no longer passes for a late creation.
- **Test.** `test_a_repeat_leaves_an_event_that_rangers_have_reopened_under_its_first_title` in `tests/connectors/test_only_a_new_sound_is_news.py`.
