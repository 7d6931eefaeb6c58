# A shot between a reboot and a long step stood twice

- **Found by** seeds 7144 and 7193 of `python -m bench.any_order`.
- **How it showed.** All arrays reboot, and step forward by minutes soon after. A shot between the two stood at its time, and again one step earlier.
- **Cause.** Some arrays got their first clock after the step, and it reached back over their earlier reports. Copies were sought only across recorded steps of up to 120 s.
- **Fix.** An event whose bounds reach well past its `time` is also compared with the events at its latest time. It is a copy if they are at one spot, share no array, and its reports all seem late by the time between the two (`site/backfill/copies.py`). Both worlds end with nothing doubled.
- **What remains.** In 7144 one shot has a wrong `time`, within its bounds. That reading dates it before the reboot, which could refute it. This was not tried.
- **Test.** Seed 7193 in `tests/site/test_any_order_rare_worlds.py`.
