# Splitting a broker's table in two dropped the uplinks that it had kept

- **Found by** an independent test of the connectors (by a model), in an unreleased fix.
- **How it showed.** One `[[mqtt]]` table became two while 100 uplinks waited at the broker. 50 were acknowledged and dropped.
- **Cause.** The old session was emptied by one table, which turned away all that did not match its own topic.
- **Fix.** A message goes to whichever table of that broker it matches. A table whose name and host have both changed is listed as a fault.
  Knowing it by its topic lost: a second test showed that it then emptied another site's session of that name, on the new broker.
- **Tests.** The last two in `tests/connectors/test_brokers_keep_nothing_back.py`.
