import pytest

from soundfix.cluster.ports import Ports
from tests.cluster.sites import Site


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
