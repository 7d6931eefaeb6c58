import pytest

from tests.support.web.scripted import Node, Relay


@pytest.fixture
def node(tmp_path):
    with Node(tmp_path) as running:
        yield running


@pytest.fixture(scope="module")
def shared_node(tmp_path_factory):
    """For tests that leave no trace that another could see."""
    with Node(tmp_path_factory.mktemp("node")) as running:
        yield running


@pytest.fixture
def relay(node):
    door = Relay(node)
    yield door
    door.close()
