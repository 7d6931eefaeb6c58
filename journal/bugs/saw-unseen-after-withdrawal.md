# After a withdrawal that reached back to the installation, saws were not located

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** All 30 arrays were withheld, and a saw that ran for 90 s got no line.
- **Cause.** The [second attempt on places from withdrawn reports](r48-place-from-withdrawn-reports.md) withheld them until a
  bang bore them out. A saw is no bang.
- **Fix.** That attempt is undone.
- **Test.** It has none of its own, since the code that withheld places is gone. The test's own script was run again on a
  live node.
