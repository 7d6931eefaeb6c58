# Each replica of an idle site wrote 24 to 33 GB a day

- **Found by** An independent test (by a model).
- **How it showed.** With no array and no client, each replica took 13 to 20% of a core and wrote enough to wear out an SD card.
- **Cause.** There were 18 beats a second, each synced, and etcd committed its database ten times a second.
- **Fix.** An idle site rests: see [an-idle-site.md](../an-idle-site.md).
- **Test.** `tests/cluster/test_rest.py` and `test_resting_site.py`. `python -m bench.idle` measures the cost.
