# An old recording rang rangers as a live shot

- **Found by** an independent test of earlier leads (by a model).
- **How it showed.** Nine recordings of three days before were sent with `detect --to`, and the shot was published with today's time.
- **Cause.** The reports had a new boot and stated no age, which is just how a live array with a slow clock looks.
- **Fix.** A file's reports state their ages. That alone left the shot with no line at all, since the site had no clock for those boots. So an old file is also refused, unless its boot is given.
- **Test.** `tests/detect/test_faulty_recorders.py`.
