# A section's token got every line from before the ties

- **Found by** an independent test of section tokens (by a model).
- **How it showed.** A replay of the feed gave positions in metres that the ties had since put in other sections.
- **Cause.** The feed judged a line as it was published, and one with no latitude may be in any section.
- **Fix.** A replay judges such a line by where today's map puts it, as history does. The first version restated up to 4,000
  lines one by one before it wrote any, and an independent test found that clients gave up first. It now does 200 in one read.
- **Test.** `test_a_replay_judges_the_lines_from_before_the_ties_by_where_they_now_are` in `tests/web/test_section_tokens.py`.
