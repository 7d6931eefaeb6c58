# Recording what each tool was told

**The problem.** Up to 0.5.0 a tool had one stored value: a cursor, a queue of at most 4,000 names, and spans and flags from
which a new leader guessed what the tool had. Whether a ranger had edited an EarthRanger event was guessed from the form of its
title. Seven bugs were left that no better guess could close, each with a test that was expected to fail or a note under "Left".

**Chosen.** Each incident that concerns a tool has a record in the log, and the record is stored *before* each write. So no record
means that the tool has nothing, and a record with an unanswered write names exactly the writes that may land late. An alert, a
correction and a repeat are then one thing: compare the incident as it stands with its record. The queue is the records that are
marked as owed, so it has no limit, and nothing is ever given up. This removed the spans, the reading ahead, two searches of the
archive and eleven fields of the place.

| Lost | Why |
|---|---|
| All records in the place's one value | It has no room, which is why the idea was rejected before. |
| A value for each incident | Every node scans all keys to list tokens and marks. Pages of 64 cursors cut the keys of a busy site severalfold, and cost a quiet one nothing. |
| Store a record only after its write | It saves one commit an alert, but a new leader could not tell an incident that was never sent from one that rangers deleted. |
| EarthRanger's history alone, with no record | An update's `type` names one field of several, a title's is just `other`, and no value is given. It also fails when soundfix shares a ranger's account. |
| Require the start date of a tool from 0.3.0 | Nobody remembers it. A webhook gets those incidents as `incident.amended` instead, which says in the data that it may never have had them. |
| Check every event daily | Only a write in doubt can land late. Those are checked without end, and the others never. |

**What reading EarthRanger's source changed** (PADAS/er-server: `activity/serializers/events.py`, `event_details.py`, `helpers.py`, and
`Event.save`). A `PATCH` replaces `event_details` whole, so every update had wiped whatever rangers had filled in there. That bug was on no
list. `updates` gives the user, the time and a type for each change, and the type does tell the state that was set.

**Whose is a field?** A field is soundfix's while it holds a value that soundfix wrote, by the record's digests. Once it has held any other it is
the rangers' for good. The history adds what values cannot show: a ranger's change that fell between a look and an edit. A state is then put
back. A title, time or location cannot be, so a note asks rangers to check it. A retraction that may touch neither title nor state becomes a note.

**A wrong guess.** A retraction used to resolve an event that a ranger had taken up, and a test demanded that. It is an overwrite like
any other, and a patrol may have found a carcass there. Such an event now stays active, titled `RETRACTED:`.

**Another.** At the upgrade, records were made only for the incidents that history lists, which leaves out retracted ones. One whose retraction the
old release had not yet read would have stayed in the tools, and a webhook would have dropped one's return as a repeated opening. Such an incident now gets its record with its next line.

**Tried whole.** Release 0.5.0 served the three stand-ins from three nodes, playing `grove`, and was then replaced by this one. Six leaders were killed or paused, two
tools were down for a while, the ties were shifted by 550 m, and a script edited events as rangers would. On seeds 7 and 8, all 342 incidents ended right in every
tool, and none of the 52 edited events lost an entry. The script counted one ghost in each run. In the second it proved to be a resolved retraction that had then been renamed; the first was not examined.

**Cost.** One commit before each round of alerts, and one before each write to EarthRanger. An update there takes five calls in place of four.
Records are never deleted. Each takes about 210 bytes on the disk, over a mix of the three tools.

**Memory.** At first every node held every record in memory, and the leader held it twice more. Three ways to bound that were weighed, and the third was built.
1. Delete old records. But new ties correct all of history, and without its record soundfix cannot tell a ranger's edit from its own.
2. Keep only each page's version in memory. But a quiet site has about one incident a page, so that saves little.
3. Keep pages only in the archive. The ledger still voids a stale copy of a write, by 1,024 counters that all pages share. The leader holds a tool's
   newest 256 to 512 pages, and those with something pending. It reads an older one back when a line or a correction concerns it.

A new leader still reads each page once, 256 at a time, to find what is pending. A record whose write was once in doubt stays pending for good.

**Left.** The gap between a look and an edit is one commit and one round trip, and details that a ranger saves within it are replaced. With a
shared account there is no history to put a state back from. After a restore, what soundfix wrote since the backup passes for rangers' work, and is left alone.
