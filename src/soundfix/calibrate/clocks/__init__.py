"""Everything that sets, follows or repairs the arrays' clocks."""
