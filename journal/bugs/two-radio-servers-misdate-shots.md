# The difference between two radio servers' clocks passed for a wait

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** Two servers posted with one token, and one's clock was 6 s slow. All 54 of its reports got an age of 6 s, and its three shots were dated that early, outside their bounds.
- **Cause.** A sender had one clock, which its quickest server set. The other's arrays had never come promptly, so they could not deny the wait.
- **Fix.** An array that seems to wait while the link is prompt, and has never come more quickly, gets a clock of its own. It loses that if it comes promptly, or if the wait is borne out
  before any prompt uplink. No report of that case now has an age, and a real wait is still told for both servers.
- **Cost.** When a link turns slow, arrays that the node has not heard since it started get no age until one that it has heard reports.
- **A fault of the first fix.** One stamp from a briefly fast server gave all other arrays clocks of their own, so the wrong lead was kept, and gave false ages after a restart. The longer lead is now the one that is kept.
- **Left.** After a restart, a slower server that is new passes for a backlog until one of the other's uplinks has come. Uplinks that a node takes before it is ready keep false ages if its machine's clock is fast.
- **Test.** `test_two_servers_of_one_sender_give_ages_only_for_waits_whatever_their_clocks_say` in `tests/connectors/test_server_clock.py`.

**Since 0.7.0.** Both cases that were left now give [no age](../ages-that-nothing-has-checked.md).
