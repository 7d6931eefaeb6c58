# One world of islands has too many ghosts (now said to be doubtful)

- **Found by** the scenario table.
- **How it showed.** `bench/scenarios.py islands --generator second --first-seed 31002 --seeds 1 --ties with` has 0.56% ghosts, where 0.5% is allowed. 0.4.0 has 0.49%.
  Its recall, 99.55%, is as promised.
- **Cause.** Not the map: the true one gives 0.63%. It is 28 ghosts in 5,041 events against 25 in 5,051, and about 20 are the same ones. All but two have three reports.
  So this world lies at the limit in both releases, and no one change has put it over.
- **Fix.** None. Asking more of three reports would cost the [faint sounds](r20-r40-faint-sounds-are-lost.md) that islands already lack. That was not tried again.
- **Test.** `tests/locate/test_shortfalls.py`: `test_at_most_one_event_in_200_is_a_ghost_on_a_site_of_islands`, expected to fail.

**Since.** Four such ghosts in five say `may_be: noise`, and the test counts the rest. See [what else a line may be](../what-else-a-line-may-be.md).
