# A new site's first shower made a ghost

- **Found by:** `bench.quiet_conditions`, condition `rain`, seed 3001. It is open.
- **How it showed:** Nine drops gave one line of kind `other`, with a semi-major of 855 m. It raised no alert.
- **Cause:** With no headings and vague clocks, some drops fit a place. Why the tests in `locate/associate/coincidences.py` passed them was not traced.
- **Tried:** Refusing a vague track of kind `other` among over 0.1 strays a second at each array changed nothing.
- **Test:** `tests/site/test_first_shower.py`, which is expected to fail.
