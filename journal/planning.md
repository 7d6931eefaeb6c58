# Planning a site from its boundary

A trust has an outline and a budget, and could learn what they would give only from one table of spacings.

**Drop points** start on a hexagonal lattice, and are relaxed by Lloyd's algorithm. That keeps them half a spacing inside the edge, and the first picture showed every gap there.
Weighting the ground near the edge draws arrays out to it. For 393 arrays on 60 km², with a range of 600 m:

| Weight of the edge | Shots heard by four | Ground in gaps | Semi-major axis on nine tenths of it |
|---|---|---|---|
| 0 | 96.2% | 10.3% | 17.0 m |
| 5 | 97.0% | 8.0% | 13.7 m |
| **20** | 97.5% | 5.9% | 13.3 m |
| 60 | 97.2% | 4.6% | 13.8 m |

Those ellipses are by the first row of the next table.

**The forecast** is a Cramér-Rao bound over random sets of hearers. The first guess was that a path's error is that of an array's place, 6 m. That was far too hopeful, because
a quiet site's clocks wander between sounds. These are median semi-major axes, for 85 and 40 arrays at a range of 770 m, and 85 at 450 m:

| A path's error | Forecast | Replay |
|---|---|---|
| 6 m | 9, 12, 12 m | 14, 26, 24 m (seeds 1 to 5) |
| 15 m | 15, 22, 22 m | 17, 32, 35 m (800 to 805) |
| **15 m at 17 hearers, and by the inverse root of their number** | 16, 30, 30 m | 14, 24, 24 m (900 to 905, not used in fitting) |

The seeds differ by about as much as the last two forecasts do. The chance of four hearers was first counted over the 15 draws, which speckled the picture with false gaps; it is now computed exactly.
