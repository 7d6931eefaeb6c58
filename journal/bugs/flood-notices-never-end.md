# The message about a flood never ended

- **Found by** a reading of the code (by a model).
- **How it showed.** Each stayed in TAK for 30 days, and stayed new in EarthRanger for good.
- **Cause.** It was sent as a notice, but nothing remembered it.
- **Fix.** The tool's place keeps each one, and it is ended after four hours.
- **Test.** `test_the_message_about_a_flood_is_ended_in_tools_that_go_on_showing_it`.
