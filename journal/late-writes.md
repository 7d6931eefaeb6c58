# Writes that land late

EarthRanger and TAK show whichever write lands last. A call that timed out, or one that a paused leader had begun, can land
after a newer one. Webhooks have `revision`, and need none of this.

**Chosen.** An incident whose last write is in doubt is sent again 15 s, 1 min and 5 min after its next delivery. In doubt are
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

**Cost.** Up to three more calls for each incident in doubt. For EarthRanger they are reads, unless the event is wrong.

**Left.** A write that lands over five minutes late stands until the incident next changes. No finite schedule closes that,
and neither tool offers a fence.
