"""The one ordered log of a site, in etcd or in SQLite."""
