# Tokens can travel in clear, nodes' keys never lapse, and viewers see where arrays are dense (open)

- **Found by** a reading of the documented limits.
- **How it showed.** `init --listen 0.0.0.0` serves plain HTTP unless a certificate is set. A node's key is good for ever. A
  line's `heard_by` counts the arrays near it.
- **Cause.** Each is a choice of an earlier release.
- **Fix.** None. Refusing plain HTTP would cut off every gateway of a site on a private network at its upgrade, and radio
  servers do not resend. A certificate of the site's own would be refused by those same servers. A key that lapses lets a
  wrong clock, or a site that is left alone, lose its majority; `docs/operations.md` says how to replace a stolen one.
  Dropping `heard_by` breaks programs that follow the docs, and hides nothing, since an ellipse's size tells the same.
- **Test.** Expected to fail: the last two of `tests/cluster/test_site_files.py`, and
  `test_a_viewer_cannot_tell_where_arrays_are_dense` in `tests/web/test_what_viewers_see.py`.
