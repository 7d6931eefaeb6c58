# On five replicas, an uplink that got one copy never got its second

- **Found by:** An independent test of the cluster (by a model), in a fix that no release had.
- **How it showed:** Two nodes ran when ten uplinks came, and two more started later. The first two disks were then
  lost, and all ten uplinks with them.
- **Cause:** Any one copy counted as all of [them](held-uplink-on-one-disk.md).
- **Fix:** The node remembers who holds an uplink that has too few copies, and sends it again once another node answers.
- **Test:** `test_an_uplink_that_got_too_few_copies_gets_more_as_nodes_return`.
