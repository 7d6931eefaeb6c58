# A bend of the map was taken for an array's turn

- **Found by** `test_a_smooth_bend_from_before_a_restart_is_straightened_by_the_first_solve`, after unrelated changes.
- **How it showed.** After the solve had straightened the map, one array on its rim had a clock that was 87 ms out, for 70 s.
- **Cause.** The bend made its residuals lean, so it was audited. The audit found a turn of 7.5° and fitted it a new clock.
- **Fix.** While a bend is measured, the arrays in it lose those symptoms. An array that stops matching its sounds is still audited.
- **Test.** The same one, unchanged. The clock is now 21 ms out.
