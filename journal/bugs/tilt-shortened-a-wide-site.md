# Many ties put the ends of a wide site 14 m out

- **Found by** A test with exact maps and 1,500 exact ties, on a site 340 km long.
- **Cause.** The ties' fit leaned the map by 0.012 rad. A tilt under 0.02 was fitted in one linear step, which ignores that it shortens the map.
- **Fix.** The fit takes further steps whenever a tilt shortens the site's radius by a metre. The ends are now 1 m out.
- **Test.** `tests/districts/test_far_corners.py`.
