"""A ledger and its archive, into which the plans, versions and epochs of a drawn site are put by hand."""

import contextlib
import itertools
from dataclasses import replace
from unittest import mock

import numpy as np
from scipy.spatial import KDTree

from soundfix.cluster.roles.calibrator import CalibratorRole
from soundfix.cluster.roles.parts_planner import PartsPlanner
from soundfix.districts.assignment import assign
from soundfix.districts.stitching.pieces import condense, with_clocks
from soundfix.feed.history import Batch, Revision
from soundfix.model.calibration import State
from soundfix.model.location import Ellipse
from soundfix.site.epochs.epoch import geolocate
from soundfix.store.feed.steps import encode_steps
from soundfix.store.schema.district_epochs import EpochChain, VersionChain, pack_plan
from soundfix.store.schema.records import CALIBRATOR, LEADER, PART_BYTES, DistrictPart, Feed, district_seat
from tests.support.districts.drawn import NOW_S
from tests.support.store.ledgers import Store, location, report


@contextlib.contextmanager
def with_no_plans_made():
    """Keep a scripted node from taking districts' seats and from planning parts, which need real children."""
    with (
        mock.patch.object(CalibratorRole, "able", return_value=False),
        mock.patch.object(PartsPlanner, "_survey", return_value=None),
    ):
        yield


class CutStore(Store):
    def commit(self, block, seat=CALIBRATOR):
        """Return whether the ledger took a draft."""
        for start in range(0, len(block), PART_BYTES):
            data, is_last = block[start : start + PART_BYTES], start + PART_BYTES >= len(block)
            taken = self.apply(DistrictPart(*self._fence(seat), is_last, data, seat=seat)).taken
        return taken

    def lay_out(self, site, now_s=NOW_S, before_the_cut=lambda: None):
        """Store a `DrawnSite`, whose arrays are named by their numbers, and put its first epoch in force."""
        self.site, self.maker, self.now_s = site, site.maker(), now_s
        self.maker.epoch = replace(self.maker.epoch, number=self.state.stored_epoch)
        self.tree = KDTree(np.column_stack([site.lat, site.lon]))
        self.assignments = {each.district: each for each in assign(site.plan, 1)}
        self.chains, self.epochs = {each: VersionChain() for each in site.plan.districts}, EpochChain()
        for arrays in np.array_split(np.arange(len(site.lat)), len(site.lat) // 4000 + 1):
            self.submit([report(str(array), 0, 0, now_s) for array in arrays], now_s)
        self.publish(epoch=self.state.stored_epoch, published_s=now_s)
        self.flush()
        before_the_cut()
        assert self.commit(pack_plan(site.plan, 1))
        for version in site.versions:
            version.calibration.arrays["state"] = State.CALIBRATED
            assert self.add_version(version)
        self.add_epoch()
        return self

    def altered(self, district, **tables):
        """Return a district's next version, with some of its tables replaced."""
        last = self.maker.newest[district]
        found, errors, pieces = replace(last.calibration, **tables), last.shape_errors, last.pieces
        if "placements" in tables:
            ties = [
                (row, self.site.ties[a]) for row, a in enumerate(last.arrays.tolist()) if a in self.site.ties
            ]
            errors, pieces = condense(found, last.arrays, self.assignments[district], ties)
        pieces = tuple(with_clocks(piece, found, last.arrays) for piece in pieces)
        return replace(last, number=last.number + 1, calibration=found, shape_errors=errors, pieces=pieces)

    def retimed(self, district):
        """Return a district's next version, in which every clock has been tracked anew."""
        clocks, rng = self.maker.newest[district].calibration.clocks.copy(), self.site.rng
        clocks["offset_s"] += rng.normal(0, 2e-4, len(clocks))
        clocks["reference_array_time_s"] = self.now_s - rng.uniform(0, 5, len(clocks))
        return self.altered(district, clocks=clocks)

    def shifted(self, district, arrays, by_m):
        """Return a district's next version, in which some of the site's arrays lie elsewhere."""
        last = self.maker.newest[district]
        placements = last.calibration.placements.copy()
        placements["position_m"][np.isin(last.arrays[placements["array"]], arrays)] += by_m
        return self.altered(district, placements=placements)

    def shoot(self, arrays, kind="gunshot"):
        """Publish a sound beside each of these arrays, by the epoch in force. Return the lines."""
        epoch, revisions = self.state.epoch, []
        found = self.archive.districts.for_arrays(
            epoch, distinct := np.unique(arrays), ("arrays", "placements", "regions")
        )
        own = found.placements[found.arrays["placement"][distinct.searchsorted(arrays)]]
        hearers = self.tree.query(self.tree.data[arrays], 6)[1]
        for cursor, placement, heard in zip(itertools.count(self.state.cursor + 1), own, np.sort(hearers)):
            region, (x_m, y_m, z_m) = (
                found.regions[placement["region"]],
                placement["position_m"].round(2).tolist(),
            )
            frame, ((xx, xy), (_, yy)) = (
                found.frames[region["frame"]],
                placement["shared_covariance_m2"].tolist(),
            )
            lat, lon, north_deg = geolocate(frame, x_m + 30, y_m)
            line = location(
                cursor, epoch=epoch, solved_epoch=epoch, kind=kind, frame=frame.name,
                region=f"r{region['number']}",
                x=x_m + 30, y=y_m, z=z_m, lat=lat, lon=lon, heard_by=len(heard), published=self.now_s,
                ellipse=Ellipse.from_covariance(xx + 9, xy, yy + 9, north_deg),
                time=round(self.now_s - 2 + len(revisions) / len(arrays), 4),
            )  # fmt: skip
            labels = np.column_stack([heard, 0 * heard, 0 * heard])
            revisions.append(Revision(line, heard.tolist(), labels.tobytes()))
        steps = list(encode_steps(Batch(epoch, self.now_s, revisions), self.ledger.roster))
        assert self.apply(Feed(*self._fence(LEADER), steps)).taken
        self.flush()
        return [revision.location for revision in revisions]

    def retie(self, ties):
        """Give every district a version with these ties, by array."""
        self.site.ties = ties
        for district, last in list(self.maker.newest.items()):
            assert self.add_version(self.altered(district, placements=last.calibration.placements))

    def add_version(self, version):
        self.maker.offer(version, self.now_s)
        return self.commit(self.chains[version.district].pack(version), district_seat(version.district))

    def add_epoch(self):
        """Stitch the newest versions, and put that epoch in force."""
        self.now_s += 4
        epoch = self.maker.advance(self.now_s)
        assert self.commit(self.epochs.pack(epoch))
        self.publish(epoch=epoch.number, published_s=self.now_s)
        self.flush()
        return epoch
