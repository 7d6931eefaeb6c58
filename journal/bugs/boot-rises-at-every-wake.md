# Arrays that count each wake as a boot never calibrated

- **Found by** an independent test with outside devices' habits (by a model).
- **How it showed.** Arrays slept after 2 s of quiet, and raised `boot` at each wake while their clocks ran on. None of 60 was calibrated in 600 s, and nothing said why.
- **Cause.** Each boot has a clock of its own, and these ended before one was learned.
- **Fix.** After three brief boots in a row whose lead the next one kept, the calibrator gives the array the one boot `EVERY_BOOT`, and a clock with that boot reads any
  (`calibrate/clocks/receipts/boot_habits.py`). Its `seq` is ignored too. An array whose clock starts again at each wake is named, with the refusal `clock_restarts`.
- **Result.** All 60 calibrate. A week of the second generator's `forest` (seed 8101) has the same recall, 100%, whether boots rise at each wake, are drawn at random at each wake or restart, or never change.
- **Wrong at first.** The calibrator's pacing still took every heartbeat for a reboot, so that week's replay took 266 s in place of 29. It now uses the same judgement.

| Way | Why not |
|---|---|
| Carry a clock over any boot whose lead has not changed | A clock that is set at each boot keeps its lead too, and that reboot is the only sign that the array was handled. And the live locator could not read a boot that no epoch knows. |
| Number the runs of each clock in the ledger | It would need stored state for every array, and could never be revised. |
| Take an array with a restarting clock out of the map | A solar array that browns out at dawn looks the same, and would lose its place. |

- **Cost.** A true restart of such an array is found as a step, and does not put its heading in doubt.
- **Test.** `tests/site/test_firmware_habits.py`.
