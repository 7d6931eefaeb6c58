# After a power cut a rifle shot can stand twice (open)

- **Found by** an independent test of field conditions (by a model).
- **How it showed.** A quiet site's arrays all reboot. Rifle shots with cracks, and an echo at one array in four, follow 6 to 10 minutes later.
  7 of 72 were doubled, two as second incidents, one 820 m out. With no reboots 0 of 48 were, and in release 0.4.0 3 of 72.
- **Cause.** The arrays have stand-in clocks, good to 0.08 s, and headings that are doubted by 20 degrees. A crack or an echo then fits as well as a blast.
  The reports that the shot leaves over fit a second event, 0 to 2 s and up to 670 m away, whose wide ellipse meets the shot's.
  `site/copies.py` does not merge events that share an array, since two shots would look the same.
- **Tried, and undone.** The smaller of two events within 2 s was merged into the larger if its clocks were vague, their own ellipses met,
  under 40% of their arrays had two reports from that way, and at most one other event was within 1 km and 6 s. In eight worlds of 48 shots, 24 doubled shots became none.
  But hours of quiet make clocks as vague, and a faint real shot gives few arrays a second report. Another independent test of field conditions (by a model) fired
  50 pairs from guns 30 m apart, 0.7 to 1.8 s apart, and 7 and 5 real shots were merged away on two seeds. A lost shot is worse than a doubled one.
- **Not tried.** A second shot follows the first by the same gap at each array that heard both, whatever the clocks. Cracks and echoes do not.
- **Test.** `tests/site/test_rifles_after_a_power_cut.py`. Its case with reboots is expected to fail.
