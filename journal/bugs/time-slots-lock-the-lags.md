# A radio with time slots lost, doubled and misdated shots

- **Found by:** An independent test of quiet forests (by a model), with a generator of its own.
- **How it showed:** Each array sent in its own slot every 5 or 10 s, and stated no ages. With 10 s, 4 of 14 shots were located. Release 0.6.0 has it too.
- **Cause:** The heartbeats' gap was a multiple of the slots', so each array's heartbeats always waited alike. They looked perfectly steady, and arrays' steady delays were taken to differ by only 0.1 s.
- **Fix:** Detections that overtake the steady heartbeats on both sides of them show that those wait, and their scatter shows by how much. That widens the prior of the lags, and moves site time by the mean wait.
- **Tried first:** Going back to no wait whenever few detections overtook. The estimate then flickered from shot to shot, and gained next to nothing. It now falls to zero only when none does.
- **Figures:** Of 142 shots in five such worlds, 91 ended with a position before, and 135 now. Those dated outside their bounds fell from 23 to 1, and doubles from 3 to 2. Three of those worlds were used while making the fix. It did not engage in ten worlds with jittered heartbeats, slow radios, steps, leaps or outages.
- **A fault of that fix:** An independent test of it (by a model) let only the heartbeats wait. Detections had then set the clocks right, and the mean wait dated 20 of 54 shots early, where 4 were before. It is now left out if each array's detections come with a steady delay, which leaves 2. Taking the mean itself from those delays was too noisy, and lost most of the gain. Two further worlds with slots went from 29 to 50 of 51 shots located.
- **Left:** It needs about a dozen detections and the next heartbeats, so the first shot or two are late or lost. Ages avoid that. A further independent test (by a model) fired test shots from one spot exactly on the half hours. Those wait alike, and so pass for detections that go at once: 7 of 36 shots were dated outside their bounds, against 9 before any fix. That is mended: detections now count as going at once only if few of them come later than the heartbeats.
- **Test:** `test_shots_teach_the_clocks_although_each_array_s_heartbeats_wait_for_its_slot`.
