"""Recovering a simulated site from the archive `fork` in its folder, and giving the replaced history back."""

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import Origin, adopt_origin, replaced_archives
from soundfix.cluster.replaced_histories import DONE_FILE
from soundfix.cluster.splits import Splits
from soundfix.store.recovery.archive_files import export_state, import_archive, read_state, restore_archive


def recover(cluster):
    """Every node sets its history aside, and has yet to give it back."""
    cluster.run(1)
    for node in cluster.nodes:
        node.stop()
    cluster.run(1)
    base, first = read_state(fork := cluster.folder / "fork").position, cluster.nodes[0]
    for node in cluster.nodes:
        adopt_origin(node.archive.parent, Origin(1, base))
    restore_archive(fork, first.archive, cluster.wall_s, position=base)
    for node in cluster.nodes[1:]:
        export_state(first.archive, copy := cluster.folder / "copy")
        import_archive(copy, node.archive)
    cluster.base, cluster.records = base, []
    cluster.start()


def give_back(cluster, *numbers):
    """Returns the `Splits` of the first of these nodes."""
    found = []
    for node in (cluster.nodes[number] for number in numbers):
        found.append(Splits(NodeFolder(node.archive.parent, cluster.base)))
        node.loop.create_task(found[-1].run(node.service))
    folders = [cluster.nodes[number].archive.parent for number in numbers]
    cluster.until(lambda: all(replaced_archives(each)[0].with_name(DONE_FILE).exists() for each in folders))
    cluster.run(5)
    return found[0]
