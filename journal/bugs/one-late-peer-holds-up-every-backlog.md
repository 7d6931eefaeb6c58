# One late peer held up every node's backlog

- **Found by:** an independent review of the limits of size (by a model).
- **How it showed:** a node took 46,900 reports of a backlog a second, and 364 when one of nineteen peers said that its core was late.
- **Cause:** backlogs were paced by the latest holder anywhere, even one that was late with no backlog at all.
- **Fix:** up to a quarter of the holders are left out, once they have stayed late with every backlog at its slowest. See [slow-machines.md](../slow-machines.md).
- **Test:** `tests/cluster/test_backlog_pace.py`. The review's case now takes 47,800 a second.
