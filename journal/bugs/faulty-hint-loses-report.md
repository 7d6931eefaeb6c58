# A faulty hint, or firmware's way of printing, lost the whole report unseen

- **Found by** Reading, by a model, after the finds about real devices.
- **How it showed.** A thermometer that printed `nan` got every report of its array refused. Only a counter with no name showed it.
- **Cause.** One strict decoder judged the whole line, and a refusal went only to the sender.
- **Fix.** A line that the strict decoder refuses is read again loosely, so clean lines cost no more. Only forms with one meaning are mended. Milliseconds, percentages and negative counters are still refused, since a guess could misdate a shot or miscount it, but the device is now named. A JSON5 library lost: it reads neither `nan` nor `007`. Each node shares its list of faulty devices through the log, because the operator may ask any node.
- **Test.** `tests/web/test_device_habits.py`.
