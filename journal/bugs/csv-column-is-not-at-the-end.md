# The new column of a CSV export was not at the end

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The changelog said that it was. Twelve columns had moved by one, so a sheet that counts columns read a latitude as a longitude.
- **Cause:** The CSV format adds the columns of the original place after all others.
- **Fix:** The new column follows those, as the bounds on time already did.
- **Test:** `test_a_csv_export_s_newest_column_is_its_last`.
