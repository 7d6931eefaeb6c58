"""The ledger's rule for cuts, which join the cells' feeds into the site's. No I/O.

Each cell numbers its own lines and epochs. A cut names the next run of lines of some cells, and the site's
feed is those runs, in the order of the cuts and then of the cells. Invariants:
- The site's cursor rises by one a line, and its epoch by one at each cut that raises any cell's.
- A run begins where the cell's last one ended or later, so no line is taken twice.
- `published_s` never falls.
"""

import msgspec

from soundfix.model.location import RegionState
from soundfix.store.records import Cut, Reach, Run, ViewChange

VIEW_PREFIX = "cell-view/"
"""With a cell's number, the key of the setting that holds its `CellView`."""

Point = tuple[int, int]
"""A cell's own cursor and epoch. Neither falls, so points compare in the order in which it passed them."""
START: Point = (0, 0)


class SiteHead(msgspec.Struct, frozen=True, kw_only=True):
    """The end of a divided site's feed."""

    divided_at: Point
    """Up to here the site's cursors and epochs are those of cell 0."""
    cursor: int
    epoch: int
    published_s: float
    cells: dict[int, Point]
    """How far each cell has been cut."""
    num_cuts: int = 0
    num_segments: int = 0
    gaps: list[tuple[int, int]] = []
    """For each restore since the division, (a, b): no line has a < cursor <= b."""


class Segment(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One cell's lines in one cut: those with after < its own cursor <= last."""

    cell: int
    after: int
    last: int
    site_after: int
    """The site's cursor before the first of them."""
    epoch: int
    """The site's."""
    published_s: float

    @property
    def site_last(self) -> int:
        """The site's cursor at the last of them."""
        return self.site_after + self.last - self.after

    def between(self, site_after: int, site_last: int) -> "Segment":
        """Return the part with site_after < the site's cursor <= site_last."""
        shift = self.after - self.site_after
        return Segment(
            self.cell, site_after + shift, site_last + shift, site_after, self.epoch, self.published_s
        )


class EpochChange(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """From this epoch of the site on, a cell's own epoch is `local`."""

    cell: int
    local: int
    epoch: int
    published_s: float
    directory: int


class CellView(msgspec.Struct, frozen=True):
    """What every node knows of a cell without asking it."""

    regions: dict[str, RegionState] = {}
    reach: Reach = {}

    def changed(self, change: ViewChange, published_s: float) -> "CellView":
        """Return the view after a cut."""
        regions = dict(self.regions)
        for name in change.removed:
            regions.pop(name, None)
        for region in change.regions:
            regions[region.region] = msgspec.structs.replace(region, published=published_s)
        return CellView(regions, self.reach | change.reach)


_decode_view = msgspec.msgpack.Decoder(CellView).decode


def decode_view(value: bytes | None) -> CellView:
    """Return the view that a setting holds."""
    return _decode_view(value) if value else CellView()


def first_view(regions: list[RegionState]) -> CellView:
    """Return the view of cell 0 at the division."""
    return CellView({region.region: region for region in regions})


def divide(cursor: int, epoch: int, published_s: float) -> SiteHead:
    """Return the head that goes on from the end of cell 0's feed."""
    point = (cursor, epoch)
    return SiteHead(divided_at=point, cursor=cursor, epoch=epoch, published_s=published_s, cells={0: point})


def take_cut(head: SiteHead, cut: Cut) -> tuple[SiteHead, list[Segment], list[EpochChange]] | None:
    """Return the head after a cut and what the cut adds, or None if it is void."""
    if cut.number != head.num_cuts + 1:
        return None
    # The first cut may have been drawn up before the root's last undivided lines, so it only divides.
    runs = sorted(cut.runs, key=lambda run: run.cell) if head.num_cuts else []
    if len({run.cell for run in runs}) < len(runs) or not all(_follows(head, run) for run in runs):
        return None
    published_s = max(head.published_s, cut.published_s)
    raised = [run for run in runs if run.epoch > head.cells.get(run.cell, START)[1]]
    epoch, cursor, segments = head.epoch + bool(raised), head.cursor, []
    for run in runs:
        if run.last > run.after:
            segments.append(Segment(run.cell, run.after, run.last, cursor, epoch, published_s))
            cursor += run.last - run.after
    after = msgspec.structs.replace(
        head,
        cursor=cursor,
        epoch=epoch,
        published_s=published_s,
        cells=head.cells | {run.cell: (run.last, run.epoch) for run in runs},
        num_cuts=cut.number,
        num_segments=head.num_segments + len(segments),
    )
    return (
        after,
        segments,
        [EpochChange(run.cell, run.epoch, epoch, published_s, cut.directory) for run in raised],
    )


def _follows(head: SiteHead, run: Run) -> bool:
    cursor, epoch = head.cells.get(run.cell, START)
    return cursor <= run.after <= run.last and epoch <= run.epoch
