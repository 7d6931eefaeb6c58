# A shot that could not be located got no line if the site stopped just after it

- **Found by** an independent test under faults (by a model).
- **How it showed.** A site with no map was paused or restarted for 40 s, 3 s after a shot. All its reports were stored, and it got no line and no alert.
- **Cause.** Detections were dropped after 30 s whether or not they had been looked at, and a new core reads only the last 10 s.
- **Fix.** `site/bursts/missed.py` hears such reports again from history. A new leader does so from its checkpoint, and a leader that resumes does so for what it has dropped.
- **A regression, mended.** At first lone strays were heard again too, whenever a resting site had not looked at them. An independent test (by a model) found that this doubled the CPU time of a quiet replay.
- **A second failure** before that search had ended lost the line, until the checkpoint came to list what is unsearched.
- **Tests.** The two on a site that stops serving, and on lone strays, in `tests/site/test_lost_sounds.py`.
