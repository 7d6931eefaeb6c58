# A moved array could be looked up only by its old tie, and silent ones were not listed

The page never gave an array's coordinates. The only ones that it showed were a tie's, marked "in use", though the array had since moved 500 m.
Its list of arrays in trouble also ended at 100.

`GET /v1/arrays`, `soundfix arrays` and the page's search now give the present place, the changes, and when the array was last heard. The list has pages.

Tests: `tests/web/test_arrays.py`.
