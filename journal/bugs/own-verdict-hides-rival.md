# A False that waited overruled a later Confirmed, if the ranger had first tapped Confirmed

- **Found by** an independent test of the clients (by a model).
- **How it showed.** With no link A tapped Confirmed and then False. B confirmed. When the link returned both of A's were
  stored, and nobody was asked.
- **Cause.** Both checks looked at the last verdict alone, which was A's own.
- **Fix.** They pass over the ranger's own marks that were stored while this one waited.
- **Test.** `tests/web/test_map_page_truth.py`: `test_a_ranger_s_own_verdict_that_waited_hides_no_rival_from_his_next`.
