"""Serves a site that is cut into districts."""

import contextlib

from tests.support.store.cut_sites import with_no_plans_made
from tests.support.web.scripted import Node


@contextlib.contextmanager
def serve(store, **connectors):
    store.close()
    with with_no_plans_made(), Node(store.path.parent, log_base=store.state.position, **connectors) as node:
        yield node
