# Clocks that were sought in a newly linked frame were not numbers

- **Found by** a run of 65,000 arrays, whose logs had a division by zero in `clocks/repair/offsets.py`.
- **Cause.** A frame that has just been linked stated the errors of its air, but the filter's variances stayed zero until its first solve. A search for many clocks in that time divided by them. Its system then held NaN, and so did every clock in it. The run itself could not be repeated, but a fresh frame gives the same warning from the same file.
- **Fix.** `weather_of` derives the variances from the stated errors, for a new frame as for a resumed one.
- **A wrong guess.** The reports' own variances were suspected, but those have the onset's noise as a floor.
- **Test.** `tests/calibrate/test_offsets.py`.
