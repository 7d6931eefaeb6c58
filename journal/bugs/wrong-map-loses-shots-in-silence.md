# A wrong map lost most shots in silence, while its region said `healthy`

- **Found by:** An independent test of quiet sites (by a model).
- **How it showed:** After arrays were turned or swapped, after a shower, and after a backlog, up to three quarters of the shots got no line at all, for days. Others were hundreds of metres out, with narrow ellipses.
- **Cause:** Only a located sound could show that a map was wrong. Bursts, the one witness that needs no map, were dropped in three cases: when their arrays claimed to be well calibrated,
  for hours after rain, which was learned as the usual rate of strays, and when their reports came late.
- **Fix:** `site/bursts/` announces a burst whatever the map claims, keeps surges out of the usual rate, and searches backlogs once the backfill has had its turn. `site/health/lost_sounds.py` degrades
  a region with two lost sounds, and keeps them in the checkpoint. Lines there say `unconfirmed`, and are widened to earshot. See [shots-with-no-position.md](../shots-with-no-position.md).
- **Second cause:** When a survey set arrays aside, the events that held their reports were retracted, `delayed` ones too. Those now stand, and a shot that loses its position is announced again as a burst.
- **Open:** Arrays that each moved on by one spot may fit a shifted map so well that no burst disputes it. In one such world 23 of 26 ellipses missed.
- **Cost:** A faint burst may wait 13 s for its line, where it waited 8 s at most. The first shot or two after a map has mended may still be wide.
- **Tests:** `tests/site/test_lost_sounds.py`.
