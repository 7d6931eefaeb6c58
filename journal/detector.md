# From audio to reports

Nothing turned audio into reports, so nobody could build an array. The budget was a tenth of a core for four channels at 48 kHz.
The design is plain NumPy on blocks of 50 ms, and takes 0.8%, so nothing was compiled.

| Step | Chosen | Not chosen, and why (reasoned, not run) |
|---|---|---|
| Trigger | Band power over its median, and over the maximum of the last 0.1 s | A plain ratio of short to long averages fires again in a shot's reverberation, or is deaf to a volley. |
| Onset | The split with the least Akaike criterion | A threshold crossing comes later for a fainter sound, which would bias ranges. |
| A bang's direction | Steered response of the first 6 ms, with phases weighted by each bin's ratio to the noise | A long frame lets in the trunks' echoes. Picking each pair's peak fails when one pair does. |
| A saw | The imaginary part of the coherence, which must hold one direction in two spans of 0.5 s | A level over a background misses a saw that was running at the start, and learns a long one as background. The whole coherence sees diffuse noise as a source, since on a small array that is coherent below 1 kHz. |

**What failed.** In a volley one onset in six was picked 9 ms early, at a faint echo of the shot before. The criterion works on logarithms, so it counts a rise
from nothing to little as much as one from little to loud. Adding 0.2% of the peak to the whole piece mended that, and left the real shots as they were (164 of 166).

**What is not known.** The rendered forest has a clean direct path, and errors of about 1° are far better than the 3 to 10° that the service's simulators assume.
No real multi-channel recording was available. The agreement with the maker's real onsets is 0.7 ms, all of it one offset, and those are given to 1 ms.
