# A region's state went back in time

- **Found by** an independent fault test (by a model), in both of its first two runs of a site whose parts split and merged under faults.
- **How it showed.** `GET /v1/regions` gave, on every node, a state that was published 70 s before one that it had already given. That lasted 4 s in one run and at least 6 s in the other.
  A client that keeps the newer of two states would have kept the wrong one.
- **Cause.** Each part has its own list of regions, and the newest state of a region shows. If the part with the newer state dropped the region, or was merged away,
  while another part still listed an older one, the older showed again. A region that moves to another part and back within 15 s does that.
- **Fix.** The ledger dates such a state anew when it begins to show. That also covers a new holder whose clock is slightly behind the last one's.
- **Test.** `test_a_region_that_goes_back_to_its_former_part_does_not_go_back_in_time` in `tests/store/test_many_writers.py`.
