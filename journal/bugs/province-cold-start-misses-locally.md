# In a province's cold start one array was 176 m out, and one area's ellipses missed (open)

- **Found by** a live cold start of `province`, seed 9004, on eight machines, at commit 35f6421.
- **The array.** a7025 was `calibrated` for at least 212 s, to the end of the run, while it was 176 m out. Its ellipse was about 135 m, and its region had 36 arrays. This happened to no other array.
- **The ellipses.** In the worst area of about 500 sounds, 18.9% of the ellipses missed, against 0.08% over the site. The median semi-major axis there was 93 m. Yet no region had three arrays outside their ellipses in the epochs that were fetched.
- **Twins.** In this run 0.70% of sounds were ever published twice, and 0.53% were left so. On six machines with seed 9003, 0.88% were ever published twice. [A mended map](mended-map-leaves-twins.md) is one known way to leave twins.
- **Cause.** Neither the array's error nor the misses have been traced.
- **Test.** There is none, since the run cannot be repeated cheaply.
