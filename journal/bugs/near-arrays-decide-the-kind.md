# A change of kind earned no revision, and ended the incident

- **Found by** an independent test of the way from real clips to alerts (by a model).
- **How it showed.** A shot that 19 of 30 arrays called a gunshot stayed `other`, since the nearest arrays report first. Where a gunshot did become `other`, phones were told that it "was false".
- **Cause.** `deserves_revision` and the arbiter asked only whether a fix had moved or shrunk. `Incidents.choose` gave an event a new incident whenever its kind changed, and the tools took an incident with no event of their kinds for retracted.
- **Fix.** A change of kind is a revision, live and in a second look. The event keeps its incident, unless it joins one of its new kind or leaves other sounds behind.
  A tool that was told of it gets an update with the new kind. A phone gets that once, and is not rung as the harmless sound moves on.
- **Tests.** `tests/site/test_kinds.py` and `tests/connectors/test_changes_of_kind.py`.
