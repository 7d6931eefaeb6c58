"""Compiles, or loads from the cache, the kernels that a node runs on reports, so that no report waits."""

import contextlib
import tempfile
from pathlib import Path

import numpy as np

from soundfix.cluster.serving import flood_gate
from soundfix.feed.packed import concerns, outlines, rendering
from soundfix.model import name_table
from soundfix.model.report import REPORT
from soundfix.site.balancing import loads
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import create_archive
from soundfix.store.feed import races, recent, routing, stamping
from soundfix.store.ledger.machine import Ledger
from soundfix.store.reports import index, last_heard, packing, permits, plain, repeats, usual
from soundfix.store.schema import copies
from soundfix.store.segments import planes

KERNELS = (
    *(packing._pack, packing.unpack_into, permits.find_unproven, last_heard.note_rows),
    *(repeats.sift, repeats._split, packing.round_measurements, usual.apply_rows),
    *(index.append_rows, index._link_all, index._find_all, copies._match, flood_gate._charge),
    *(recent._keep, recent._follow_links, recent._lines_of, outlines._read, concerns.concern_bits),
    *(plain._read, name_table._index, name_table._hash_lines, rendering.render, loads.count_reports),
    *(routing._pick_reports, routing._mark, routing._pick_lines),
    *(planes._split, planes.tile_order, planes._find_outermost),
    *(races._add, races._judge, stamping._stamp),  # A new ledger runs these, and those just above.
)


def warm_up(ledger: Ledger) -> None:
    """Run each kernel once, on no reports."""
    applier, rows = ledger.applier, np.zeros(0, REPORT)
    packing.unpack_rows(packing.pack_rows(rows, 0.0), 0, 0.0)
    packing.round_measurements(rows)
    applier.permits.unproven(rows, 0)
    applier.recent.append(rows, applier.repeats.note(rows), 0, 0.0)
    repeats.split_new(rows, applier.repeats.peek(rows))
    applier.heard.note(rows)
    tables = applier.permits.tables(), applier.repeats.tables(0), applier.recent.tables(), applier.heard.rows
    usual.apply_rows(b"", 0.0, 0, 0, 0, 0.0, rows, np.zeros(0, np.uint8), *tables)
    copies.copies_among(rows, applier.recent.repeated_by(rows))
    plain.PlainReader(ledger.roster, ledger.array_names, applier.heard).read([], [])
    name_table.hash_names([])
    routing.warm_up()
    planes.warm_up()
    loads.count_reports(np.zeros(0), rows)
    flood_gate.FloodGate(ledger.roster.arrays).charge(rows, 0, False, 0.0, 0.0)


def compile_kernels() -> None:
    """Fill the cache, on a machine that may have no site yet."""
    with tempfile.TemporaryDirectory() as folder:
        create_archive(path := Path(folder) / "empty")
        with contextlib.closing(Archive(path)) as archive:
            warm_up(Ledger(archive))
