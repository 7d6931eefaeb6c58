# A refused `up` took `cluster.json` from a running site

- **Found by** an independent test of outages (by a model).
- **How it showed.** The site served on, but `status --dir` found no such file until an `up` succeeded.
- **Cause.** `up` withdraws the file first, so that its presence means readiness, and nothing put it back.
- **Fix.** An `up` that ends before its nodes are ready puts the file back.
- **Test.** `test_a_refused_up_leaves_the_cluster_file` in `tests/cluster/test_site_files.py`.
