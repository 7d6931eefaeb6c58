# A plan's walk crossed between two blocks on every lane

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** The drops of two blocks 12 km apart made a walk of 275 km, with 15 crossings.
- **Cause.** Lanes spanned the whole site, whatever lay between.
- **Fix.** A lane ends at a gap of three spacings, and the walk goes on to the nearest end of another.
- **Test.** `test_a_walk_finishes_one_block_before_it_crosses_to_the_other` in `tests/plan/test_plan.py`.
