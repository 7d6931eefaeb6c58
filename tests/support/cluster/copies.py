"""Reports that are brought again, and withdrawn."""

import msgspec

from tests.support.store.ledgers import START_S, report


def bring(cluster, sender, reports):
    node = cluster.nodes[0]
    assert cluster.call(node, node.service.submit(reports, sender)) == {}


def withdraw(cluster, sender, since_s=0.0, until_s=None):
    node = cluster.nodes[0]
    withdrawal = cluster.call(
        node, node.service.withdraw(sender.name, None, since_s, until_s, "Ada", places="keep")
    )
    cluster.until(lambda: all(done for _, done in cluster.call(node, node.service.withdrawals())))
    return withdrawal


def restart(cluster):
    for node in cluster.nodes:
        node.kill()
    cluster.run(1)
    for node in cluster.nodes:
        node.start()
    cluster.until(lambda: all(node.service.ready for node in cluster.nodes))


def numbered(count):
    return [report(seq=seq, time=START_S + seq / 1000) for seq in range(count)]


def at_level(level_db, count=1):
    return [msgspec.structs.replace(each, level_db=level_db) for each in numbered(count)]
