# A test sound that was never made showed as heard by 60 arrays

- **Found by** an independent test of the operator's view (by a model).
- **How it showed.** So did one that was mistyped by 3 km. A real one whose reports came 100 s late showed as not used.
- **Cause.** Only the times at which reports were received were counted, and a busy forest always has some together.
- **Fix.** A sound is heard once an event is located at its place and time, however late its reports came. Reports alone
  give "not confirmed". An epoch does not record which test sounds it used, so one with late reports that is never
  located still reads as not used.
- **Test.** `tests/web/test_map_page_crew_links.py`.
