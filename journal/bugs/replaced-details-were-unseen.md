# Details that a ranger saved during an update were replaced unseen

- **Found by** a reading of the code (by a model).
- **How it showed.** A ranger's details that fell between soundfix's look and its write were wiped, with no note.
- **Cause.** A write replaces all the details, and EarthRanger has no conditional write. However short the gap after the look, an edit can fall in it.
  CoT has no way to ask what a marker says at all.
- **Fix.** After such a write, the event's history is checked for another user's change of the details, and a note asks for a check, as for a title.
- **Left.** The edit is still replaced. Never to update an event would avoid that, but would leave false positions standing.
- **Test.** `test_details_that_are_saved_between_a_look_and_an_edit_are_pointed_out`.

**Since 0.7.0.** TAK servers do keep a marker's history, and [rangers' edits are now read from it](../tak-servers.md#rangers-edits).
