# On a site with a worker, an upgrade ended after a few seconds' silence

- **Found by** an independent test of the core (by a model).
- **How it showed.** An old replica that was paused for 4.5 s, while an upgraded worker started, was locked out.
- **Cause.** As many nodes heard as there are replicas was taken for every node heard.
- **Fix.** The names heard are compared with those of the settings.
- **Test.** `tests/cluster/test_upgrades.py`: `test_a_worker_that_is_heard_does_not_stand_for_a_replica_that_is_not`.
