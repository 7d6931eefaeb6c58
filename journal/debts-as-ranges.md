# The backfill's debts as ranges

## The problem

Each array had one span of owed ids. That is 16 bytes an array and needs no sorting, and it is right while debts are paid
faster than they arise. On a province they were not. One handover turned the ids from 10.0 to 13.1 million into those from
8.4 to 22.6 million, and [the outage's sounds stayed unlocated](bugs/outage-sounds-stay-unlocated.md).

## The design

A debt is a row with an array, a first id and a last id (`site/backfill/ranges.py`). A sweep is a table of such rows, which it
shrinks in place, so a checkpoint has its progress with no further record. Suspects are the same rows with a cursor.

- Two ranges are joined only if their array would make about eight reports between them. A look reads as many in its margins.
  On a small site they are joined across 100,000 ids, which take only seconds.
- An array has at most 16 ranges, and beyond that its shortest gaps are closed. That bounds a checkpoint.
- On a busy part, a backlog's range owes only the reports that came late. In the test of a backlog that comes beside live reports, the
  backfill looked at 416 reports before and at the backlog's 240 now.
- A checkpoint of many ranges rounds their ends outward to a fixed grid, by about one report each. The earlier rounding was by
  a quarter of a span's length, which is how 10.0 million became 8.4.
- Each range says why it is owed. One that a change of the map or the clocks caused is set apart once it is old, however short.
  What a fault left is set apart only if it is also long. Before that, a live run with splitting parts had each new owner begin
  with the cold start's ranges, from id 0, while the outage waited.
- The search for a seam's twins has its own epoch in the checkpoint. While it held back the common one, each new owner read
  those epochs again, and owed all that they had spoiled, up to the present.
- Old debts may begin a job every 10 s, even while recent sweeps wait for theirs. A recent backlog can therefore wait behind one
  old job.

## What it costs

These are processor times of the queue alone, with uneven traffic of 0.77 reports a second from each array, all of them owed.

| One part | Each second, before | Now | In a checkpoint, before | Now |
|---|---|---|---|---|
| A backlog of 7,000 arrays in a site of 65,000 | 0.3 ms | 2.7 ms | 7 kB | 27 kB |
| 13,000 arrays with no clocks | 0.4 ms | 5.3 ms | 15 kB | 26 kB |
| 130,000 arrays with no clocks, which is ten times a part's limit | 4.8 ms | 70 ms | 100 kB | 268 kB |

## What lost

These were set aside by reasoning, and not built.

- **Sweeping one range of each array at a time** would have kept the dense tables. But two arrays' ranges of one time could fall
  into different sweeps, and that time would be read twice.
- **Shorter windows** would save progress more often. Each window reads 10 s of margins, so on a busy part that is half as much
  work again. A handover still loses the window in hand, which is at most 330,000 reports.
- **Holding sweeps by the ground of gross suspects.** A window covers a whole part, and a fleet's faulty clocks lie all over it.
  Holding only the sounds that have a suspect report is exact.

## Wrong guesses

Exact ranges seemed right for every site. But two worlds of many clock faults then kept doubled shots, which a look at the reports
between the owed ones had been merging. Why those need that look was not traced. So a small site still gets it, and all sweeps still
wait for the first job of a new reading of gross suspects.

The first version joined ranges by their gap alone. Quiet arrays with no clock then had many short ranges, none of which was long
enough to be set apart as old, so a cold start's past no longer gave way to recent work. Such an array owes every report, and
its ranges are now always joined.
