"""Sites that go on without a replica."""

from msgspec.structs import replace

from soundfix.cluster import recovery


def pretend(cluster, name, **progress):
    """Changes what a node tells the others, until the function that it returns is called."""
    backing = cluster.backings[name]
    backing.progress = lambda: replace(type(backing).progress(backing), **progress)
    return lambda: delattr(backing, "progress")


async def go_on_without(cluster, *lost):
    await recovery.go_on_without(cluster.settings, lost)
    await recovery.take_votes(cluster.settings, lost)
