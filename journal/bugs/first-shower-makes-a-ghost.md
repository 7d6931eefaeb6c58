# The first seconds of a shower or a chorus made a ghost

- **Found by:** `bench.quiet_conditions`: `rain` seed 3001, and `thin-chorus` seeds 3200 and 3203.
- **How it showed:** Six to nine drops or songs gave a line of kind `other`, with a semi-major of 570 to 855 m. It raised no alert.
- **Cause:** Each ghost was made of the noise's very first reports. Its track closed about 4 s after its time, when the noise was two or three seconds old,
  so the tests in `locate/associate/coincidences.py` saw nothing else going on. The few other reports were excused as echoes, since any expected echo outweighs a calm array's strays.
- **Fix:** A vague track that is not called a shot closes 6 s after its time. Against such a track, a report is an echo only where echoes are expected at 0.1 a second.
- **Result:** Of 300 sudden noises over 49 arrays with no headings, 81 gave a live line and 37 a sound in a batch. Now none does. The wait alone left a ghost in `thin-chorus` 3201.
- **Cost:** Such lines come about 2 s later. Of 400 real bangs of kind `other`, most of them with echoes, 396 are located where 399 were. Eight fair worlds are unchanged.
- **Tried in vain:** Refusing a vague track of kind `other` among over 0.1 strays a second at each array. The strays had not come yet.
- **Tests:** `tests/locate/test_coincidences.py` and `tests/site/test_first_shower.py`.
