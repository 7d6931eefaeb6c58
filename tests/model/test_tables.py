"""Looking rows up in tables."""

import numpy as np
import pytest

from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows


@pytest.mark.parametrize("ids", [[], [0, 2, 5], [0, 9, 2], [7, 2, 7, 0], [900, 3]])
@pytest.mark.parametrize("wanted", [[], [9, 2], [900, 7], range(-1, 12)])
def test_ids_are_found_in_any_order_whether_few_or_many_are_wanted(ids, wanted):
    """A receipt clock that is set again keeps its row and takes a new id, so clocks' ids do not rise."""
    rows = find_rows(np.array(ids, np.int64), np.array(wanted, np.int64))
    assert rows.tolist() == [ids.index(each) if each in ids else NO_ROW for each in wanted]
