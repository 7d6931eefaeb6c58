# A second tab stayed signed in, and a note passed to the next ranger

Each call read the token from the browser's storage. An admin's tab therefore went on with a viewer's token and kept the arrays on its map. A note that was
being typed at a revocation was saved on leaving the page, which was after the next ranger had signed in.

A page now keeps the token that it began with, and reloads when any tab changes it. A note is filed under the sign-in and the label that it was typed with.

Tests: `test_signing_out_signs_out_every_tab` and the test after it, in `tests/web/test_map_page_touch.py`.
