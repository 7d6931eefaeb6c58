# A token that listed every section was signed out on a busy site with no ties

- **Found by** an independent test of the page's fixes (by a model).
- **How it showed.** The page never loaded its list, and asked for a token again.
- **Cause.** The page took that token for one of the whole site, and asked for a square in metres, which gets 403.
- **Fix.** `GET /v1/sections` says whether the token is `limited`, and the page then asks for no such square.
- **Test.** `test_a_token_of_every_section_stays_signed_in_on_a_busy_site_with_no_ties` in
  `tests/web/test_map_page_poor_links.py`.
