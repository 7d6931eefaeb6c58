# The page hid warnings, and cut off or replaced what was typed

- **Found by:** An independent test of the page in Chromium (by a model).
- **How it showed:** Waiting marks hid other banners. A 3 km fix gave a bearing. Rows lost the focus, fields were cut off, and the legend covered a button. "Saved" stayed above "Not saved". A tapped array replaced a typed name, and a failed tap left its time for the next test sound. A section's summary put its neighbours' incidents "In no section".
- **Cause:** The layout had been tried with few banners and at one width, and forms kept state beyond its use.
- **Fix:** Waiting marks scroll below the warnings, and `cautions.js` lists what each position must carry. A failed tap's time goes after a minute unless a place is typed. The other faults were each mended in the layout or the form.
- **Tests:** `tests/web/test_map_page_keeping.py` and `tests/web/test_map_page_operator.py`
