# A survey in a datum with no year was stored as WGS 84

- **Found by** an independent test of files (by a model).
- **How it showed.** Ties in Cape, Adindan and Córrego Alegre were 44 to 167 m out.
- **Cause.** Outside a labelled statement, only names that end in a digit were looked up, since many datums have a
  town's name.
- **Fix.** PROJ lists the datums and grids that are used at the file's own place. One of those counts if it is a whole
  phrase of a title, or a column's only value, unless that is labelled as a place. Beside a word such as datum, it
  counts also without its year. A town's bare name can thus refuse a good file, with the words quoted. That is the
  cheaper mistake.
- **Test.** `tests/formats/test_shared_errors.py`.
