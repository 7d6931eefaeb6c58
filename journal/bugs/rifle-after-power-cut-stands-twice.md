# After a power cut a rifle shot can stand twice (open)

- **Found by** an independent test of field conditions (by a model).
- **How it showed.** A quiet site's arrays all reboot. Rifle shots with cracks, and an echo at one array in four, follow 6 to 10 minutes later.
  7 of 72 were doubled, two as second incidents, one 820 m out. With no reboots 0 of 48 were, and in release 0.4.0 3 of 72. The latest run had 4 of 72.
- **Cause.** Not traced. The arrays still have stand-in clocks and doubtful headings, so left-over echoes and cracks probably fit a second track.
  `site/copies.py` does not merge events that share an array, since two shots would look the same.
- **Tried.** Only reproducing it: 2 and 1 of 48 shots in two other worlds. With shots up to 250 m outside the site it was 4 and 2 of 48,
  but then one of those worlds lost a shot and doubled another with no reboot. A fix probably belongs in the locator's weighing of cracks and echoes.
- **Test.** `tests/site/test_rifles_after_a_power_cut.py`. Its case with reboots is expected to fail.
