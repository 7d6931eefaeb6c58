# A dead area said "100% reachable" if it covered a whole part

- **Found by:** an independent test of the limits (by a model).
- **How it showed:** a minute after 70% of a site without heartbeats had lost its radio, 4 of the 7 regions inside were `unconfirmed` with `reachable` 1.0.
- **Cause:** the verdict spreads inward from an outage's rim, but did so only over the arrays that one part reads.
- **Fix:** an array of a part's margin is a witness if its own part's checkpoint lists it as unreachable. It counts only where this core heard it before it fell silent. Otherwise a new core, to which all arrays fell silent at one moment, would spread the verdict over quiet ground.
- **Test:** `tests/site/test_handover.py::test_a_part_that_lies_wholly_in_an_outage_learns_of_it_from_its_neighbours`.
