"""A ledger and its archive, into which the plans, versions and epochs of a drawn site are put by hand."""

from dataclasses import replace

import numpy as np

from soundfix.districts.assignment import assign
from soundfix.districts.stitching.pieces import condense, with_clocks
from soundfix.model.calibration import State
from soundfix.store.district_epochs import EpochChain, VersionChain, pack_plan
from soundfix.store.records import CALIBRATOR, PART_BYTES, DistrictPart, district_seat
from tests.districts.drawn import NOW_S
from tests.store.ledgers import Store, report


class CutStore(Store):
    def commit(self, block, seat=CALIBRATOR):
        """Return whether the ledger took a draft."""
        for start in range(0, len(block), PART_BYTES):
            data, is_last = block[start : start + PART_BYTES], start + PART_BYTES >= len(block)
            taken = self.apply(DistrictPart(*self._fence(seat), is_last, data, seat=seat)).taken
        return taken

    def lay_out(self, site, now_s=NOW_S):
        """Store a `DrawnSite`, whose arrays are named by their numbers, and put its first epoch in force."""
        self.site, self.maker, self.now_s = site, site.maker(), now_s
        self.maker.epoch = replace(self.maker.epoch, number=self.state.stored_epoch)
        self.assignments = {each.district: each for each in assign(site.plan, 1)}
        self.chains, self.epochs = {each: VersionChain() for each in site.plan.districts}, EpochChain()
        for arrays in np.array_split(np.arange(len(site.lat)), len(site.lat) // 4000 + 1):
            self.submit([report(str(array), 0, 0, now_s) for array in arrays], now_s)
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
