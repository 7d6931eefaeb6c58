# Drizzle and several saws make ghosts on a new quiet site

- **Found by:** `bench.quiet_conditions`, with no calm days, on seeds 8000 to 8019.
- **How it showed:** In drizzle, 7 of 656 events were ghosts, and 4 incidents were false alerts. Among saws, 16 of 2,016 were, 11 of them in seed 8012. Commit 472cb4e9 does about the same in the three worst worlds.
- **Cause:** Not traced. [Chance meetings on vague clocks](chance-bangs-on-vague-clocks.md) are the likeliest.
- **Fix:** None has been tried.
- **Test:** `test_a_new_site_s_first_drizzle_makes_no_ghosts` and `test_every_line_that_mixes_them_says_so`. The second [passes narrowly](../young-maps.md#noise).

**Since.** Both were traced. Drizzle's ghosts came from second looks that knew no background, and are gone. The saws' lines mix neighbouring saws, and most say `may_be: several`. See [what else a line may be](../what-else-a-line-may-be.md).
