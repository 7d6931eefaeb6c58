"""The stitcher's cost and errors on 130 districts, 320 km from east to west, drawn from the truth.

python -m bench.stitcher --ties 8
"""

import argparse
import time
from dataclasses import replace

import numpy as np

from soundfix.districts.compose import compose
from soundfix.model.calibration import position_covariance_m2
from soundfix.store.schema.district_epochs import EpochChain, VersionChain
from tests.support.districts.drawn import NOW_S, DrawnSite


def timed(name, work, *arguments):
    begun_s = time.process_time()
    result = work(*arguments)
    print(f"{name}: {time.process_time() - begun_s:.3f} s")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ties", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    site = DrawnSite(26, 5, 2000, args.ties, 1.0, args.seed)
    maker = site.maker()
    first = timed("stitching maps and times", maker.advance, NOW_S)
    maker.offer(replace(site.versions[0], number=2), NOW_S)
    epoch = timed("stitching times alone", maker.advance, NOW_S + 5)
    timed("composing one district", compose, site.plan, epoch.stitch, site.versions[:1])
    found = timed("composing all", compose, site.plan, epoch.stitch, site.versions)
    epochs, versions, version = EpochChain(), VersionChain(), site.versions[7]
    print(
        "bytes of a key frame, and of the next: an epoch",
        *(len(epochs.pack(each)) for each in (first, epoch)),
    )
    print("a version", *(len(versions.pack(each)) for each in (version, replace(version, number=2))))
    errors_m, covariance_m2 = site.errors_m(found), position_covariance_m2(found, found.placements)
    sigmas2 = np.vecdot(errors_m, np.linalg.solve(covariance_m2, errors_m[:, :, None])[:, :, 0])
    semi_major_m = np.median(2.448 * np.sqrt(np.linalg.eigvalsh(covariance_m2)[:, 1]))
    print(f"{len(found.frames)} frame(s); {len(found.rejected_ties)} ties set aside;", end=" ")
    print(f"error p50, p95 {np.percentile(np.hypot(*errors_m.T), [50, 95]).round(1)} m;", end=" ")
    print(f"semi-major {semi_major_m:.1f} m; misses {np.mean(sigmas2 > 5.99):.4f}")
    late_s = found.clocks["offset_s"] - site.offsets_s[found.clocks["array"]]
    print(f"site time is {late_s.min():.3f} to {late_s.max():.3f} s out")


if __name__ == "__main__":
    main()
