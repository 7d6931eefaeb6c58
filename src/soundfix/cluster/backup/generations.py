"""Moves a running node to the generation that a `recover --without` of most replicas has begun."""

import logging
from pathlib import Path

from soundfix.cluster.backup.restoring import begin_in_place
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import finish_adoption, load_origin
from soundfix.cluster.files.replica_set import ReplicaSet
from soundfix.model.errors import InputError

_logger = logging.getLogger(__name__)


def take_up(node_dir: Path, replicas: ReplicaSet) -> NodeFolder:
    """Return the locked folder, in the set's generation. Its log and archive must be closed. It blocks.

    A set that has no later origin yet asks this node to begin the generation, from its own archive.
    """
    failure = None
    if replicas.origin <= load_origin(node_dir):
        try:
            begin_in_place(node_dir, replicas)
        except (InputError, OSError) as error:
            _logger.error("cannot go on from this node's archive: %s", failure := str(error))
            finish_adoption(node_dir)
    folder = NodeFolder(node_dir, has_peers=True)
    folder.recovery_failure = failure
    if replicas.origin > folder.origin:
        folder.forget_untried()
        folder.learn(replicas)
        folder.join(replicas.origin)
    if failure is None and (recovery := folder.replica_set.recovery):
        _logger.warning("this node's earlier history has been set aside. %s", recovery.describe())
    return folder
