"""Runs a node with the thresholds lowered past which only a large site goes, so that a small one does too.

python -m bench.promises.as_large node --settings ...
"""

from unittest import mock

from soundfix.cli.main import main
from soundfix.cluster.serving import archive_work

_LOWERED = {
    # Each node has its front, archivist, sealer, readers and replayer in processes of their own.
    "cluster.serving.archive_work.EARLY_HELPERS_ARRAYS": 0,
    "cluster.serving.archive_work._REPLAYER": archive_work._REPLAYER._replace(worth_s=0.0, free_cores=0.0),
    "web.diverting.EARLY_HELPERS_ARRAYS": 0,
    # Nodes that are no replicas read the log from etcd's followers, and evict their segments.
    "cluster.quorum.fan_out._LEADERS_BYTES_PER_S": 0.0,
    "cluster.quorum.fetching.Fetcher._has_room": lambda *_: False,
    "cluster.quorum.fetching._USUALLY_KEPT_S": 20.0,
    "store.segments.lines.SEGMENT_LINES": 1024,
    "store.segments.reports.SEGMENT_REPORTS": 8192,
    # A client that is a little behind has outrun the boxes, and then the lines in memory.
    "cluster.serving.feed._RECENT_LINES": 64,
    "cluster.serving.feed._RECENT_S": 10.0,
    "web.event_boxes._LEAST_LINES": 16,
    "web.event_boxes._MOST_LINES": 256,
    "web.archived_shares._PAGE_LINES": 128,
}

# A node's helpers import this module too, so that they cut the same segments.
for _name, _value in _LOWERED.items():
    mock.patch(f"soundfix.{_name}", _value).start()

if __name__ == "__main__":
    main()
