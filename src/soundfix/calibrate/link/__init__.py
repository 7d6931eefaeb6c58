"""The cold start: rough maps and clocks from reports that nobody has matched yet.

streams -> screen -> fit (guess, weigh) -> network (sides, triangles, bind) -> survey (graph, heights).
`link` holds the equations, and `linker` the order of the steps.
"""

from soundfix.calibrate.link.frame import LINKED, LinkedFrame
from soundfix.calibrate.link.linker import link_arrays, share_too_quiet
from soundfix.calibrate.link.streams import MAX_SPAN_S

__all__ = ["LINKED", "MAX_SPAN_S", "LinkedFrame", "link_arrays", "share_too_quiet"]
