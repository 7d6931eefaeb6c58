# A large map's rate of clutter was a fifth too low

- **Found by** `test_a_map_that_rests_still_mends_a_reboot_and_a_step_and_learns_its_clutter`, once turns were shorter.
- **Cause.** A turn begins with late reports of earlier sounds, and its length was counted from the earliest of them.
- **Fix.** Both ends are cut square. On two groves the rate is 0.093 and 0.149 Hz, for 0.076 and 0.128. Reading everything gives 0.098 and 0.144.
