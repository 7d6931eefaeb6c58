# One array's chance window of retriggers was applied to a whole site

- **Found by** asking why the slowest first lines of an uneven park of 9,000 arrays waited: [the locator's speed](../locator-speed.md#the-slowest-first-lines).
- **How it showed.** Arrays all over the park dropped true reports that came 0.44 to 0.86 s after another from the same direction, so those sounds were located late.
- **Cause.** An array that had not yet shown its habit took the window of the last array to prove one. Among thousands of busy arrays, one does so by chance.
- **Fix.** The window is shared only if at least 3% of the arrays that have shown their habit have proven one.
- **Left.** The array that proved it by chance still drops such reports of its own.
- **Test.** `test_the_gap_of_one_array_among_many_is_not_taken_for_the_sites`.
