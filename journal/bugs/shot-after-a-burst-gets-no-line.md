# On a new site, a shot just after a long burst can get no line

- **Found by:** A live run that checked whether a burst of automatic fire stalls a node. It does not.
- **How it showed:** A new tied site of 36 arrays heard 30 rounds 0.1 s apart, and 2.6 s later one shot from 570 m away. The burst gave 1 to 4 events. In eight runs the shot got a `delayed` line after 6 to 9 s in six, and no line in two. Release 0.6.0 gave it none in its one run.
- **Cause:** The shot's reports were taken for the echoes of the burst's located rounds.
- **Fix:** [The last account](../the-last-account.md) finds that what the burst leaves over fits another place.
- **Test:** `test_another_gun_s_shot_just_after_a_long_burst_gets_a_line`.
