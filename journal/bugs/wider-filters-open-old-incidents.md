# Wider filters, and then new ties, opened old incidents

- **Found by** a reading of the code (by a model).
- **How it showed.** After `max_ellipse_m` was raised, new ties sent an incident that had been declined before.
- **Cause.** A correction judged every declined incident by today's filters.
- **Fix.** A record keeps a digest of the filters that declined it. Other filters open it only after a new sound, or a revision in its first ten
  minutes. Records of release 0.6.0 have no digest until they are next declined. A first fix let any incident of the last hour through, which
  an independent test's script (by a model) would still have met.
- **Test.** `test_new_ties_open_no_old_incident_that_narrower_filters_declined`.
