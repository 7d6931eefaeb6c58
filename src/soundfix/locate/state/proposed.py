"""What a locator keeps of its proposals: each event as it stands, and the lines that wait to be taken."""

import numpy as np

# A name in proposals, and its newest line.
EVENT = np.dtype(
    [
        ("number", "i8"),
        ("track", "i8"),  # the serial of its bearer; NOBODY for an orphan; a run's with its sign turned
        ("line", "i8"),  # a serial; NOBODY once it is retracted
        ("born_s", "f8"),
        ("orphaned_until_s", "f8"),
        ("source", "f8", 4),
        ("xx", "f8"),  # this and the next two are its covariance as published
        ("xy", "f8"),
        ("yy", "f8"),
        ("spread", "f8"),  # the trace of the fit's own horizontal covariance
        ("count", "i4"),
        ("kind", "i4"),
        ("region", "i4"),
    ],
    align=True,
)

PROPOSED = np.dtype(
    [
        ("track", "i8"),
        ("decided_s", "f8"),
        ("first", "i8"),  # its reports are proposed_ids[first:stop]
        ("stop", "i8"),
        ("kind", "i8"),
        ("time_s", "f8"),
        ("region", "i8"),
        ("x_m", "f8"),
        ("y_m", "f8"),
        ("z_m", "f8"),
        ("xx", "f8"),
        ("xy", "f8"),
        ("yy", "f8"),
        ("log_odds", "f8"),
        ("merged_into", "i8"),
        ("sort", "i8"),
        ("doubt", "i8"),  # a run's, as a place in RUN_DOUBTS
        ("num_kin", "i8"),  # they follow its reports
        ("is_refinement", "i8"),
    ],
    align=True,
)
