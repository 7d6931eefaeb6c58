# A core died of SIGSEGV, and so did its standby

- **Found by** a [run at scale](../scale.md), once, and then by an independent search for crashes (by a model).
- **How it showed.** Two sounds that could not be placed came 6 s apart, on either side of a border of parts. The core ended with exit code -11, and its standby 80 ms later.
- **Cause.** The second burst was added to the neighbour's event. That event listed arrays beyond this part's margin, which are numbered from 2³⁰, and compiled code indexed a table with them.
- **Fix.** A part extends only an event whose arrays it all reads. And [all compiled code now checks its indexes](../checking-indexes.md), so any other such number raises an error that names the call, and changes no memory. Each crash is a problem in `status` for a day.
- **Whether the crash at scale was this one** is not known, since it left no stack. It fits, though. It came 16 s after the traffic had stopped, on a site of several parts, and bursts are sought only while a site is quiet.
- **The standby.** It reads the same reports with the same code, so it meets the same error. It now keeps its process, whose code takes seconds to load, and begins again at once with the reports so far left to the backfill. That counts as a crash for the operator. Holding the standby back until the holder had passed each report was rejected: it would still meet the report on taking over.
- **Still open.** A fatal signal, which checked indexes should no longer cause, would end both.
- **Tried in vain.** The queue of deadlines looked as if it could overflow. With room for only 4, 8 or 16, a world of busy camps did not overrun it.
- **Tests.** `tests/site/test_unplaced_on_borders.py` and `tests/cluster/test_crashes.py`.
