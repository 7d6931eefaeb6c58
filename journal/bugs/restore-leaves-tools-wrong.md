# After a restore, tools kept positions that the site no longer held

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** Wrong ties moved a shot by 1,100 m, and a restore undid them. A webhook, EarthRanger and TAK all kept the wrong position.
- **Cause.** The records of what each tool was told went back with the backup, so they agreed with history and nothing was sent. EarthRanger's later
  values would also have passed for rangers' edits.
- **Fix.** A leader that finds a tool's place behind a restore's jump treats what every earlier record shows as unknown, and corrects. In EarthRanger,
  the event's history tells whose the later changes are. It costs one message for each incident that a tool still shows.
- **Left.** An incident that began after the backup is in neither history nor the records, so it cannot be corrected or retracted.
- **Test.** `test_a_restore_takes_back_what_tools_were_told_since_the_backup`.
