# An array on the rim was left behind when a bend was straightened

A solve leaves out an array with too few observations, and moved it by the median move of its five neighbours. On the rim those all lie on one side,
so when a bend of 60 m was straightened, two rim arrays stayed wrong for minutes. It showed in `test_a_smooth_bend_from_before_a_restart_is_straightened_by_the_first_solve`,
after a change to the locator that had nothing to do with it. Two guesses that the batch's ellipses were to blame were wrong.

Such an array now also turns and stretches with its neighbours, by the median over their pairs.
That is left out where it comes to under 5 m. Without that bound, the clocks of one slow site ended 31 ms out, past its test's 30.
