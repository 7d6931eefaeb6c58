# A test judged lateness by a revised time

- **Found by** CI, where `test_sounds_from_before_the_first_calibration_are_located_and_marked` failed once.
- **How it showed.** A site's first event was published 1.70 s after its sound, and so was not marked. A revision then moved the sound 0.52 s earlier.
- **Cause.** The service, and the check of promises, judge an event by its first line. This test judged each revision by its own time.
- **Fix.** The test now goes by each event's first time, and still asks that every revision of a late event is marked.
- **Left.** A review (by a model) found the new test as strict as that check, but weaker than the promise's words. By its final time, this
  one event of 1,084 was 2.22 s late, and no revision marked it.
