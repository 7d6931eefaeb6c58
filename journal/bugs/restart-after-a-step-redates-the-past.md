# A restart after a step of the clocks retracted earlier shots

- **Found by:** an independent test of quiet tied sites (by a model).
- **How it showed:** the arrays' clocks were set forward by an hour, and the calibrating node was killed 30 s later. All five shots that had been rightly published were retracted.
- **Cause:** a step shows only against a fitted line. A restarted calibrator took three days of receipts in one fit, and laid each line on their upper edge, which was the clock after the step.
- **Fix:** receipts that come all at once are fitted in stages: first those that the stored epoch had, then the rest by the hour. A stored row that has no receipts to reread is itself tested for steps, and a backlog cannot move it. The same order lets the radio's law be learned before a backlog that follows a restart.
- **The same mistake elsewhere:** a stored row that was not refitted had its lag and the usual delay added again at every restart. After an outage of over three days, a new line forgot the receipts from before it, and misdated them by up to 7 s.
- **Test:** the three tests of restarts in `tests/calibrate/test_tied_clocks.py`.
