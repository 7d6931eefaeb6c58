# Arrays that were redeployed on a like layout were never placed again

- **Found by:** An independent test of field conditions (by a model).
- **How it showed:** 30 arrays were carried 4 km and laid out in the same order, each within 80 m of its grid point. All
  stayed `rebooted` at their old places. 1,340 of 1,350 sounds were lost, and the rest were put at the old site. Moves of
  35 to 70 m (one sigma) within a site did the same.
- **Cause:** The linked map was too unlike the old one to be laid over it. To refute it, it had to explain three times as
  many reports, but places that are 35 m out still gather 97% of the reports into sounds, and those 70 m out 65%.
- **Fix:** Places are judged by the sum of their sounds' log odds, which falls with every misfit: the link has 1.5 times as
  much at 28 m, 1.8 at 35 m and 3.5 at 70 m. Against right places, in 22 of the simulator's scenarios, it had 0.97 to 1.08
  times as much with 30 arrays or more, and up to 2.1 with four. So the bar is 1.2 plus 4 over the number of arrays. Smaller
  moves are laid over the old map. All sounds are now located in three worlds of three.
- **Test:** `test_arrays_that_are_redeployed_in_the_same_order_on_a_like_layout_are_placed_again` in
  `tests/calibrate/test_map_evidence.py`.
