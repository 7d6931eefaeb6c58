# Recalibrating retracted right events

- **Found by** an independent test of earlier leads (by a model).
- **How it showed.** Six arrays were turned a little, and eight beside them were moved. While their district was withheld, 36 shots that had been located rightly before the move were retracted. Four never came back.
- **Cause.** A turn makes an array's reports suspect, and the events that hold them are checked. A withheld array has no clocks in the epoch, and the check counted a missing clock as a misfit. The refit had no clocks either, so the event was retracted. The four lost shots lay in the seconds before the move, whose clocks are never given back. A withdrawal during such a spell retracted events in the same way.
- **Fix.** `site/backfill/missing_clocks.py` says which reports cannot be judged. They are no ground for a retraction. If an event must lose reports while its others have no clocks, it is located again by the epoch that first located it. When a changed array gets its clocks back, its events are checked again, so a misdated one does not stay so.
- **Two kinds of missing clock still refute.** One is a rough clock, which was only a guess. The other is that of an array whose tie the sounds have shown to be wrong.
- **An option that lost.** The suspects could have been kept and tried again every 30 s. For an array that never returns, that would read the feed back for ever, and it needs more state in the checkpoint. The epochs already show a return, also to a new leader.
- **A mistake on the way.** The first fix crashed the core on an epoch with fewer arrays than the last. An independent test of the fixes (by a model) found that.
- **Test.** `tests/site/test_missing_clocks.py`.
