# A leader whose core alone hung held the feed for 2.4 s

- **Found by** the fault check ([fault-check.md](../fault-check.md)).
- **How it showed.** Stalls of 2.3 to 2.4 s, against a bound of 1 s. Nothing is lost.
- **Cause.** A node claimed its seat until its core had been silent for 2 s. A busy core is silent for a while too, so a shorter
  wait would change leaders under load.
- **Fix.** The kernel can tell the two apart. While the core is silent the node looks at its threads every 0.2 s, and stops claiming
  the seat if they are paused, or if none has run or waited for a processor or a disk since the last look. In four pauses of the
  leader's core (`python -m bench.promises.local RECORD grove --arrays 250 --faults pause-core:leader`), the feed stalled for 0.52 to
  0.64 s. With 60 arrays another node led after 0.45 to 0.53 s, though the check gave gaps of up to 2.5 s in that thin feed.
- **A core that loops** looks busy. On a site of one part, its node now waits four times as long as that core's slowest recent answer, and at least 0.5 s.
  Another node then leads within 1 s. A core that has lately had long steps, or has one of several parts, still gets up to 2 s.
- **Test.** `tests/cluster/test_stalls.py`, in virtual time.
  `tests/cluster/test_children.py`: `test_a_silent_child_is_still_unless_one_of_its_threads_is_busy`.
