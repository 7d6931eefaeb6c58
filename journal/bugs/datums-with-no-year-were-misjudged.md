# The check for datums with no year refused good files, passed wrong ones, and could hang

- **Found by** an independent test of the page's fixes (by a model).
- **How it showed.** "The WGS datum", and a block named Tete, were refused. "Site survey (Adindan)" passed, and so did
  any such title above a column with no heading. A title with 25 numbers where a datum belongs took 11 s.
- **Cause.** WGS 66 and WGS 72 were filed under "WGS". A word for a place excused a whole title, and few headings counted
  as places. A title was mistaken for a cell of the column with no heading. A pattern could take a space in two ways.
- **Fix.** WGS alone is WGS 84. In a title, a word for a place excuses only the name that follows it, and more headings
  count as places. A title holds for all rows. The pattern takes a space in one way.
- **Test.** `tests/formats/test_shared_errors.py`.
