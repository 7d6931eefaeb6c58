# A move that was found over a day late was never a problem

A developer (a model) found it by reading. A quiet site can take days to show that an array has moved, and nobody was then told.

**Cause.** The problem lasted for a day from the move itself.

**Fix.** An epoch records when each move was first published, and the day counts from then. The times are a field beside the
table of changes, since stored tables are differences from each other and must keep their columns.

**Test.** `test_a_move_is_a_problem_when_it_is_found_however_late`.
