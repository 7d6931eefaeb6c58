# A bent first map swung its neighbour by a kilometre

- **Found by** a replay of `province`, seed 9101, with 30,000 arrays.
- **How it showed.** One piece of 700 arrays was first shown with a tract 350 m out. For 8 s it alone joined a district to the tied frame, and 1,700 arrays were up to 1.5 km out. The worst area had 15% misses. The piece was set apart once a second border contradicted it, and mended itself after 110 s.
- **Cause.** It lies on quiet ground, where the linker's map was bent by over 100 m in most of twenty tries. Later passes remove that, but sometimes by only 28 m a pass. A map was held back only if it moved by 30 m. The very case was not reproduced, since it depends on the timing of rounds.
- **Fix.** A new map is held back if a twentieth of it has moved by 20 m, or a hundredth by 35 m. In ten tries on that ground, every solve that left 3% of the arrays 30 m out meets this rule. Eight sound maps moved by at most 11 and 19 m, so they do not wait.
- **Not covered.** A map that is bent and does not move, or still moves after three more passes, is shown. A chain of pieces with no loop and no tie beyond it cannot reveal that.
- **The honest answer.** While a piece under 180 s old alone joins others, it and the untied parts beyond it get a sigma of 0.04 of their distance from the rest (`districts/stitching/lone_joins.py`). Both figures rest on this one case. A doubt without end was not chosen, since a sound chain along a river would keep ellipses of kilometres for good. So a bend that outlasts the youth is still not covered.
- **Test.** `test_a_new_map_that_its_last_pass_has_reshaped_gets_another_before_it_is_shown`. `test_a_bent_map_that_alone_joins_two_others_leaves_them_inside_their_ellipses` covers the wider ellipses.
- **Cost.** In a six-minute cold start of three untied districts in a row (`fernmoor` 41, 270 arrays), the median final semi-major is 81 m, against 61 m. Recall is the same, and the doubt ends within the run. A row with ties in each district is not widened. The province was not run again.
