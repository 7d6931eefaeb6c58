# After a power cut, a district took its backlog for a step of clocks

- **Found by:** a power cut of 9,000 arrays on one machine, which was run to time the backfill (by a model).
- **How it showed:** one district withdrew 119 right clocks, published steps that had not happened, and took 67 s of CPU time, where the others took 5. It happened at one of about 28 moments of starting.
- **Cause:** a backlog's reports look like those of clocks that have stepped back, and few vote for their old clocks. On busy ground they cast hundreds of votes by chance. The largest pile, 12 of 601, was enough.
- **Fix:** a step back by more than the tracker's longest lag must stand out from the votes beside it, so that chance would make such a pile once in a million times. A true step with few sounds on busy ground may need more of them.
- **Test:** `tests/calibrate/test_votes_among_backlogs.py`. The district's rounds were also run again over the recorded archive, and made no step.
