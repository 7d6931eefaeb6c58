# What tells the time in a quiet forest

Every detector of steps waited for several deliveries from one array. In a quiet forest those take weeks. Meanwhile a step back looked
like a backlog, a step forward like drift, and each later repair could redraw a clock over reports that had been read rightly.

## The rule

If the receipts of a lone sound locate it, with no clock at all, its reports were all about equally late. If two of them were not late by
their clocks, or the clocks are proven to have gone back, they all came live. One shot then gives each of its arrays the time, to the radio's spread.

Such a report is read at its receipt, whatever becomes of its clocks. If they misread it, it gets a *pin*: a rough clock row that covers
that one report. The likeliest row already wins, so no other row has to change, and an old node reads a pin as any other row.

| Way | Why not |
|---|---|
| More detectors on one array's deliveries | Built first, and kept. Alone it left 8 of 40 worlds wrong, and broke two that had been right. |
| Cut each array's whole history into stretches of one lead, and rebuild its rows from them | A stretch of one delivery proves nothing, and most are that. It would also fight the five parts that edit rows. |
| Let the core keep any reading that was prompt when it was made | A draining backlog passes through a prompt reading by a wrong clock. On a slow radio so does much else. |
| Pins in a table of their own, appended to each epoch | Each new clock would renumber them, and the locators would drop their open tracks. |

It costs nothing while the clocks agree with the receipts: association runs only round three misread reports that are near in place and time.
It is blind in a volley, on a radio whose spread is over about 0.3 s, and where every report is late alike.

## Copies

Sub-second errors can outlast every repair. Two events at one spot whose arrays differ, and each heard only one, are one sound. That needs
no clock, and is checked after each sweep. It is not checked on the live feed, where the second report of a volley may be yet to come.

## Wrong guesses

- **That a backlog does not keep a sound's intervals, and that no radio is steadily late by over 100 s.** A gateway's queue keeps their order,
  which is nearly as good, and a congested link keeps them exactly. See `bugs/queued-shot-dated-by-its-receipt.md`.
- **That receipts must spread by twice the radio's sigma.** After a restart that sigma was a default, five times too large, and nothing passed.
  The spread is now set against the sound's own misfit, and the radio is stored.
- **That an array must have delivered nothing else.** On the simulator a third of the hearers also report an echo.
- **That a pin needs no rate.** The tracker followed one, divided by its sigma of zero, and the next solve crashed.
- **That the site's time should be checked by the present clocks alone.** After a restart they read the reports from before a step as 700 s early,
  and the whole past was shifted. Only newly linked clocks are judged alone.
