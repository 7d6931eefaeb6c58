# The real Earth

## The problem

The reserve may reach 175 km east of its origin, where a transverse Mercator has gained 22 m. Sound in the simulator travelled over a plane.

## The simulator

A world's x and y were already a geodesic's length and azimuth. A path is now the straight line between the two true points in space, seen from the
listener's own vertical. A test compares it with PROJ's topocentric frame, to 0.1 mm. Only worlds that reach past 36 km do this, so smaller ones run
the same arithmetic as before. The scorer needed no change for tied frames: its offsets are right to a centimetre at a far corner.
It still lays an untied frame on a plane, which errs by a few metres where the ellipses are hundreds.

## The product

A projection for each district would have made neighbours' metres differ. One conformal projection needs only a scale for each district, which
the stitch's similarity already has. With exact district maps the ends of a 340 km site were 1.4 to 6 m out, with 4 to 3,000 ties.

I expected few ties to be the hard case. It was many: 1,500 exact ties left the ends 14 m out.
See [the bug](bugs/tilt-shortened-a-wide-site.md). Such ties still tilt the frame's z, by 2.6 km from end to end, so heights on a very large site are only local.

A strip of 350 by 1.6 km was a poor test of few ties. With 12, its stitch stayed in 13 frames, and most of its lines were untied. Under 0.2% missed.

## Tying 260,000 ties

One look took 12 s, or 17 s if the ties had times (`python -m bench.many_ties 260000`). Pairing each tie in Python was thought to be the cause, and was a
quarter to a third of it. Ties whose array has only ever stood in one place are now paired by whole columns, and a look takes 9.5 or 11 s.
Two thirds of the rest is the model of hills, which grows with the arrays and not with the ties. It was left, since a district ties only its 3,000.
