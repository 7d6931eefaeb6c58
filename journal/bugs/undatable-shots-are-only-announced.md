# Shots that no clock can date are only announced (open)

- **Found by:** The world of seed 5 in `tests/site/test_any_order_hard_worlds.py`, after [unlocated shots ceased to be retracted](real-shot-is-called-false.md).
- **How it shows:** Two shots, which 11 and 15 arrays heard, each end with one `delayed` line and no position. The test's checker wants every standing event to be located.
- **Cause:** All clocks have stepped back, on a site with a shot a week and no heartbeats. Only one hearer of each shot has a clock that can be dated. The test used to pass because both lines were retracted as false after a week.
- **Why it stays:** Neither line is a twin, so there is nothing to merge it into. The arrays have places and headings, so their bearings alone could locate such a shot, but the locator needs clocks.
- **Tests:** That world's test is expected to fail. The last test of `tests/site/test_twins.py` holds the same world to everything else.
