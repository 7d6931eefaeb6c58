# A section's token got every position on an untied map

- **Found by** a review of the journal (by a model).
- **How it showed.** Positions in metres reached every token, and later ties could put them in another section.
- **Cause.** A sound with no latitude may be in any section, so it passed whole.
- **Fix.** Such a token gets the sound as `delayed`, with no position, on the feed, in history and in exports. It gets
  no hot spots in metres, and may not search by a box in metres. Hiding the sound lost, since a ranger would then miss a
  shot in his own section. So its kind, region and marks are still shown, as for any sound with no place.
- **Test.** `test_it_hears_of_a_sound_on_an_untied_map_but_is_not_given_its_position` in
  `tests/web/test_section_tokens.py`.
