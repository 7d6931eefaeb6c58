# A withdrawal retracted a real shot if the backfill's process had ever died

- **Found by** an independent test of the core (by a model).
- **How it showed.** The idle process was killed. A later withdrawal retracted a shot that four other arrays had heard, and
  it never came back.
- **Cause.** The first job after such a death fails, and a correction took a failed look for one that had found nothing.
- **Fix.** It looks up to three times. If all fail, as while the backfill is held, the event is retracted and every report
  round it is owed a look, which is stored. So is one whose frame went meanwhile. Waiting instead would have left every later
  ghost of the withdrawal standing.
- **Test.** `tests/site/test_past.py`: `test_a_withdrawal_loses_no_shot_though_the_look_round_it_fails`.
