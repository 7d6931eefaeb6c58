import pytest
import uvloop

from bench.replicas import replicas
from soundfix.cluster.ports import Ports
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.sites import Site


@pytest.fixture
def ports():
    with Ports() as claimed:
        yield claimed


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path / "site")
    yield site
    for process in site.processes:
        process.terminate()
    for process in site.processes:
        process.communicate()


@pytest.fixture
def check(tmp_path):
    def run(test, count=3, **log_settings):
        async def with_cluster():
            async with replicas(tmp_path, count, **log_settings) as cluster:
                try:
                    await test(cluster)
                finally:
                    print({name: each.waiting_for for name, each in cluster.backings.items()})

        uvloop.run(within_deadline(with_cluster()))

    return run
