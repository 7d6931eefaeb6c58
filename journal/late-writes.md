# Writes that land late

EarthRanger and TAK show whichever write lands last. A call that timed out, or one that a paused leader had begun, can land
after a newer one. Webhooks have `revision`, and need none of this.

**Chosen.** An incident whose last write is in doubt is sent again 15 s, 1 min, 5 min, 30 min, 3 h and 24 h after its next delivery. In doubt are
a failed call, and all that a predecessor may have had on its way: its stored debts, and the lines after its stored cursor.
Corrections are stored before they are sent, so that they are among those. A round ends 30 s after it read its incidents, so a
node that resumes from a long pause sends nothing.

| Lost | Why |
|---|---|
| Check the term just before each write | It narrows the gap, and does nothing for a slow server. |
| Keep `revision` in the EarthRanger event | It has no conditional write, and drops details that the event type lacks. |
| Create the event as already retracted | It covers only the create, and shows rangers a ghost that they never saw. |
| Repeat everything for five minutes after a takeover | A day's corrections would go four times. |
| Keep repeats as debts | After an outage they would fill the 4,000 places, and hold up live alerts for five minutes. |

**The long waits.** The first version stopped at 5 min, where proxies give up. A paused machine holds a write for longer. The newest
500 long waits are stored with the time at which they began, so that takeovers neither end them nor start them anew. By then rangers have
worked on the event, so these repeats create nothing in EarthRanger, and leave alone an event whose title is not of our form.

**Cost.** Up to six more calls for each incident in doubt. For EarthRanger they are reads, unless the event is wrong. A ranger's change to
the location alone is undone by them, as by any update. A TAK marker in doubt shows for up to 3 h longer.

**Since 0.6.0.** The waits ended after a day, because the place had room for only 500 doubts, so a later write stood. Each incident now has
[a record](what-a-tool-was-told.md), and the repeats go on daily, and from the eighth day at an eighth of the doubt's age. They leave alone whatever
rangers have changed. `test_a_write_that_lands_very_late_is_put_right` passes for 2 and for 100 days.
