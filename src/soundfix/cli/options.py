"""Options that several commands share."""

import click

plain_http = click.option(
    "--plain-http",
    is_flag=True,
    help="Serve HTTP without TLS beyond this machine. Tokens then cross the network in clear.",
)
