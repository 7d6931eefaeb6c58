# An export had more incidents than the page

The service could not filter by verdict, so hidden false incidents were exported. With no **Until**, the page ended its span when it loaded, and the export when it was asked for.

History now takes `verdict`. The export uses the span that is on show, and one with no end stays open on the page too.

Test: `test_an_export_has_what_the_page_shows` in `tests/web/test_map_page_touch.py`.
