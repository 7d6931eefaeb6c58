# Arrays along a road put shots on the wrong side

- **Found by** an independent test of places (by a model).
- **How it showed.** With 16 surveyed arrays that report no directions, 22-43% of shots were 450 m out, in ellipses of 47 m.
- **Cause.** Times fit both sides of a line. The better draft won however slight its lead, and the ellipse gave only the
  curvature there.
- **Fix.** A fix with under two directions is also fitted from its mirror image. Unless that loses clearly, by its reports
  and by the silence round it, the ellipse holds both. On seeds 1 to 3 no ellipse misses, recall is the same, and the median
  semi-major is 620 m. With the arrays 150 m off the line it stays 36 m.
- **Test.** `tests/locate/test_doubtful_geometry.py`:
  `test_an_ellipse_holds_both_sides_of_a_line_of_arrays_with_no_directions`.
