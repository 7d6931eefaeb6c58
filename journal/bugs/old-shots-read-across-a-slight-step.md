# Old shots are read across a slight step when they are solved again (open)

- **Found by** `python -m bench.any_order --first-seed 7190 --seeds 1`, one world of 200. Release 0.5.0 does the same.
- **How it shows.** All clocks step forward by 2.5 s, three seconds before days of silence. Four days later a withdrawal of all reports is cancelled, so the first 500 s are solved again.
  Then 494 shots are dated 2.5 s early, and 421 of them stand twice. All but one of those lines hold the true time within their bounds.
- **Likely cause, not traced.** The step passes for drift, so today's clock rows reach back over it. `site/backfill/past_calibration.py` takes an older epoch's line only where today's agrees, which holds for some arrays and not for others.
- **Not tried.** Those reports came live, so their receipts could choose between the two lines.
- **Test.** None in the suite, since the world takes over a minute.
