# A node threw away the uplinks that it held when it caught up

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** A node that was cut off answered ten webhooks 202, copied an archive when the link returned, and
  stored none of them.
- **Cause:** The queue belonged to one service, and a catch-up makes a new service.
- **Fix:** The hold and the subscriptions belong to the process, and store through whichever service it has. See
  [held-uplinks](../held-uplinks.md).
- **Test:** `test_uplinks_outlive_a_service_that_ends_while_it_stores_them` in `tests/connectors/test_hold.py`.
