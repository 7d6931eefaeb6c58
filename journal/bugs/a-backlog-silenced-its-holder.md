# Working off a backlog silenced a large site's holders for seconds

- **Found by:** The traces of an overloaded run of 260,000 arrays on twenty machines (read by a model).
- **How it showed:** Minutes after the load, holders took single steps of 1 to 2.8 CPU seconds, and hundreds of 0.25 s. A core that is silent for 2 s loses its seat.
- **First cause:** Some work read 40 s of the feed at once. A correction prepared the events round its line's old time, but not those round its new time or its receipts. A new burst on new ground prepared nothing.
  And a slow preparation outlasted the cache, or the ground grew meanwhile, so that the last step read it all again.
- **Second cause:** The small steps were not small. After a backlog one moment's lines lie all over the feed, so each read of half a second unpacked the whole site's index and lines for minutes.
- **Fix:** `Published.prepare` takes all the times that a piece of work needs, keeps what it has read, and reads again what it has lost. Work asks `is_dear`, and pauses only if it is, so a site of one part never does.
  A correction that has paused is judged afresh. A burst that waits stays in the checkpoint. Before it reads any events, `prepare` extends the core's [own lines](../a-parts-own-past.md) back to that time, by one pass over the feed.
- **Measured:** The archive had 120 s of a scripted feed of 260,000 arrays, and 30% of its events were up to 150 s late. A part of 1,500 arrays read the events round one time. Each figure is of one run.

  | | Steps | CPU seconds in all | The usual step | The longest |
  |---|---|---|---|---|
  | At once, as a correction did | 1 | 4.9 | | 4.9 s |
  | By the former `prepare` | 81 | 59 | 0.67 s | 3.6 s |
  | Now | 260 | 5.2 | 0.02 s | 0.06 s |

  Of the 5.2 s, about 4.4 are the one pass, which serves all other times since then too. The change has not been run on many machines. The traces' stacks were cut short, so the causes come from the code and from this model of it.
- **A wrong guess:** We first mended only the first cause. The table's second row shows that this alone would have made a long step into a minute of fairly long ones.
- **Cost:** A holder that works on a backlog may keep 16 minutes of its lines instead of 4, which is up to 140 MB by reckoning. On a large site, the first `delayed` line after a part has gained ground waits for about 80 more steps.
- **Open:** A past that is over a quarter of an hour old is still sought in the whole feed for each half second. A correction also reads up to three stored epochs in one step, which took up to 1.3 s in that run.
- **Tests:** `tests/site/test_reading_the_past.py`, and those of backlogs in `tests/store/test_own_lines.py`.
