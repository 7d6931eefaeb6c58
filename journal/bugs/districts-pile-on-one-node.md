# After a power cut one node took most districts, and kept them

- **Found by:** an independent test of a province on six machines (by a model).
- **How it showed:** in two cuts of four, the first node to be ready took 29 and 21 of the 32 districts. It grew to 11 GB, lost its parts, and kept the districts until it was switched off.
- **Cause:** there were three. A node was no longer waited for once it had beaten, although it could not yet claim. A district that a third node had taken was listed with three nodes, and only a list of two could be moved. And a move was undone by the next placing, since the new node waits 3 s before it claims. So a district could hardly ever move from a live node.
- **Fix:** a starting node's districts are kept for it until it says that it can calibrate, for up to 30 s. A district's list is always cut to two, and a move stands for 30 s. Since moves now happen, a district leaves only a node whose districts take half as much again as the new node's would.
- **Test:** `tests/cluster/test_districts_after_a_power_cut.py`. The runs on six machines have not been repeated.
