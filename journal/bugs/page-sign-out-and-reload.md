# Signing out and reloading kept the wrong things

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** Positions and notes stayed in the tab after Sign out. A saved note was called "Not saved" under the same token, and sending it made a copy. With no network, a slow phone said "0 s old". Back lost the place in the list, and a reload closed Summary.
- **Cause:** The closing page saved its view after signing out. Waiting marks were tied to the signing in, and not to the token. The clock's offset, the list's place and Summary were not kept.
- **Fix:** A page that is signed out clears its storage and writes none. Marks carry a short digest of their token, and another token's mark is dropped if the site has it already. The offset and the place are kept, and Summary is a step in the browser's history.
- **Tests:** `tests/web/test_map_page_keeping.py`
