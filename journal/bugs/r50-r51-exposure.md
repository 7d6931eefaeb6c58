# Tokens travelled in clear unasked; nodes' keys never lapse, and viewers see where arrays are dense

- **Found by** a reading of the documented limits.
- **How it showed.** `init --listen 0.0.0.0` serves plain HTTP unless a certificate is set. A node's key is good for ever. A
  line's `heard_by` counts the arrays near it.
- **Cause.** Each is a choice of an earlier release.
- **Fix.** Beyond loopback a node serves HTTPS, or plain HTTP that the operator has chosen with `http.plain` or `--plain-http`. Otherwise it refuses to start,
  and names the step. `init --https` sets the certificate from the start. The demo needs no choice, since its tokens guard only a simulated forest.
  A certificate of the site's own lost, as radio servers would refuse it.
- **Left, by choice.** A key that lapses lets a
  wrong clock, or a site that is left alone, lose its majority; `docs/operations.md` says how to replace a stolen one.
  Dropping `heard_by` breaks programs that follow the docs, and hides nothing, since an ellipse's size tells the same.
- **Test.** The tests of tokens in clear in `tests/cluster/test_site_files.py`. Expected to fail: the last test there, and
  `test_a_viewer_cannot_tell_where_arrays_are_dense` in `tests/web/test_what_viewers_see.py`.
