"""The `soundfix` command. Each subcommand's module loads only when it runs, so start-up stays quick."""

import importlib

import click

from soundfix.cli.waiting import waiting
from soundfix.model.errors import InputError
from soundfix.store.schema.versions import NewerFormat

# name: (module in soundfix.cli, which holds a click command of that name; summary for --help)
COMMANDS = {
    "demo": ("demo", "Start the service and a simulated forest, and print the map's address."),
    "up": ("up", "Run a site on this machine."),
    "compile": ("compile", "Compile the numerical code now, so that no start waits for it."),
    "init": ("init", "Make the settings and certificates of a site on several machines."),
    "node": ("node", "Run one node of a site."),
    "recover": ("recover", "Go on when a node will never return."),
    "backup": ("backup", "Copy a site's whole history to one file."),
    "restore": ("restore", "Start a site again from a backup."),
    "retention": ("retention", "Show or set how long reports are kept, and when the disk will be full."),
    "plan": ("plan", "Lay arrays out inside a boundary, and forecast what they will give."),
    "detect": ("detect", "Turn an array's audio into reports."),
    "simulate": ("simulate", "Write a simulated world, or play it to a service."),
    "score": ("score", "Score a result against a simulated world."),
    "replay": ("replay", "Run the service's logic over a recording."),
    "status": ("status", "Show the nodes, the calibration and the regions."),
    "arrays": ("arrays", "Find an array, or those that need a visit."),
    "device-faults": ("device_faults", "List the devices whose reports are refused, and why."),
    "watch": ("watch", "Print locations as they are published."),
    "ties": ("ties", "Add, show or remove the phone fixes that put the map on the Earth."),
    "test-sounds": ("known_sounds", "Enter, list or remove sounds made at a known place and time."),
    "export": ("export", "Save history as GeoJSON, GPX, CSV or JSON Lines."),
    "summary": ("summary", "Count incidents by section, hour and verdict, and map their hot spots."),
    "evidence": ("evidence", "Save one signed file that shows how an incident was located."),
    "verify": ("verify", "Check such a file's signature, and solve its position again."),
    "test-alert": ("test_alert", "Send a test alert to the rangers' tools."),
    "token": ("token", "Issue, limit, list and revoke tokens."),
    "withdraw": ("withdraw", "Take back a token's or an array's reports, and what rested on them."),
    "retire": ("retire", "Stop expecting arrays that have been taken out of the forest."),
}


def _refuse_repeated_options(command: click.Command, args: list[str]) -> None:
    """Click would keep the last value, and drop the others unseen."""
    context = click.Context(command, resilient_parsing=True)
    _, rest, given = command.make_parser(context).parse_args(list(args))
    for option in given:
        if (
            isinstance(option, click.Option)
            and not (option.multiple or option.is_flag)
            and given.count(option) > 1
        ):
            raise click.UsageError(f"{option.opts[0]} can be given only once")
    if isinstance(command, click.Group) and rest and (inner := command.get_command(context, rest[0])):
        _refuse_repeated_options(inner, rest[1:])


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        try:
            with waiting(lambda: "Starting"):
                module = importlib.import_module(f"soundfix.cli.{COMMANDS[cmd_name][0]}")
        except ModuleNotFoundError as error:
            raise click.ClickException(
                f"`soundfix {cmd_name}` needs {error.name}: install soundfix with all of its dependencies"
            ) from error
        command: click.Command = getattr(module, cmd_name.replace("-", "_"))
        return command

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        name, command, rest = super().resolve_command(ctx, args)
        if command is not None:
            _refuse_repeated_options(command, rest)
        return name, command, rest

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except (InputError, NewerFormat) as error:
            raise click.ClickException(str(error)) from error
        except OSError as error:
            cause = f"{error.filename}: {error.strerror}" if error.filename else str(error)
            raise click.ClickException(cause) from error


@click.group(cls=_Commands)
@click.version_option(package_name="soundfix")
def main() -> None:
    """Locate gunshots and chainsaws with microphone arrays that calibrate themselves."""
