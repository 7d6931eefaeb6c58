"""Gives a service what makes it one cell among several. The root is given the same."""

from soundfix.cluster.cells.answers import answer_for_cell
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.decrees import DecreeFollower
from soundfix.cluster.cells.feed_source import FeedSource
from soundfix.cluster.cells.handover import answer_seals
from soundfix.cluster.cells.margins import MarginReader, MarginSource
from soundfix.cluster.cells.reads import CellReads
from soundfix.cluster.cells.router import take_routed_reports
from soundfix.cluster.cells.stitching import answer_stitcher
from soundfix.cluster.cells.surveys import Surveyor
from soundfix.cluster.service import Service
from soundfix.store.cells import ROOT


def equip_cell(service: Service, cells: CellClient) -> None:
    """Call before the service runs."""
    answer_for_cell(service)
    answer_stitcher(service)
    answer_seals(service.calls, service.replica)
    Surveyor(service.calls, service.replica)
    CellReads(service, decrees := DecreeFollower(service, cells))
    if service.cell != ROOT:
        take_routed_reports(service)
        service.while_leading(decrees.run)
    MarginSource(service)
    FeedSource(service)
    service.while_leading(MarginReader(service, cells).run)
