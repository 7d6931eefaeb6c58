"""The `arrays` command, run against a node."""

from click.testing import CliRunner

from soundfix.cli.main import main


def run(node, *arguments):
    return CliRunner().invoke(main, [*arguments, "--url", node.url, "--token", "admin"])
