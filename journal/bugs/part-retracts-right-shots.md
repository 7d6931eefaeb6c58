# A part retracted a right shot as a copy of the next one

- **Found by:** An independent check of a record against the promises (by a model), on a site of several parts.
- **How it showed:** A shot with 18 reports was retracted as a copy of one that followed it from the same spot, with no fault of any machine.
- **Cause:** Two events at one spot are copies if no array reported both sounds. A part counted every array that it had a number for as one that it reads. It keeps those numbers when its ground shrinks, so it took the arrays that it no longer read for silent ones.
- **Fix:** An array counts only if the search for its other reports returns the one that the event holds. With too few of those, the pair is left to the neighbouring part.
- **Test:** `test_a_part_that_has_ceased_to_read_some_arrays_does_not_take_their_silence_for_proof_of_a_copy`.
