# Retention deletes nothing while the leader keeps changing

- **Found by:** An independent check of a record against the promises (by a model).
- **How it showed:** With a fault every 12 to 20 s, old reports were deleted 347 s after the limit was set, where two minutes are promised. Nothing was lost.
- **Cause:** A leader waits a minute before it acts on a limit, and each new leader begins that wait again. Release 0.6.0 has the same loop.
- **Fix:** None has been tried. Each node could count the minute from when it first saw the limit.
- **Test:** One case of `test_deleting_begins_within_two_minutes_of_a_limit` is expected to fail.
