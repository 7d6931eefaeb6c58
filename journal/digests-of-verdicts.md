# Noticing that replicas differ

[One resent report](bugs/resend-splits-replicas.md) split a site, and nothing showed it. The log's fingerprint covers
entries, and not what a node makes of them.

## What is compared

`State.digest` is a CRC over each record's verdict, and the counts of reports, copies, arrays, lines and epochs after
it. It lies in the state, so a restart, a copy and a restore carry it with no further code. It begins at the first
entry of format 4, which is the same on every node. The counts bring a split from before that into it.

| Option | Why it lost |
|---|---|
| A checksum of the whole state | A large site's takes 5 ms, against under 1 µs. |
| The ledger's own settings too | Their versions differ between nodes that ran earlier releases, though no answer does. |
| The sums of the segments' digests | They would show two splits that left equal counts. But nodes convert and delete at different moments, so healthy ones would differ. [Sums by day](bugs/split-with-equal-counts.md) find those. |
| Comparing by position alone | A deposed member's log may end with beats about entries that it never had. So the entry's fingerprint is the key. |

## Who is right

A node knows only who agrees with itself, since beats speak of different entries. The first design had each beat say
"a majority agrees with me". But a node that has only just diverged still believes that, and would have outvoted the
sound ones. So a beat gives the position up to which a majority agreed, and counts only if that is past the difference.

Two replicas that differ while the third is away both stop. That costs availability, but either might be acknowledging
what no other keeps. Three that all differ go by the first name, since any choice keeps every report.

## Getting the reports back

The outvoted node takes a copy as if it were damaged, and then submits what the site lacks, by identity, as late
reports with their ages. Taking the history with more reports was rejected, since each side may have some of its own.
Leaving the merge to the operator was too: the reports would rest on one disk meanwhile.

A line names its reports by id, and the two sides numbered them differently. I expected that to spoil only evidence. But
on a site that 0.6.0 had split while the odd node led, going by the majority left 7 of 9 shots located, and one of them
doubled. So a node checks the ids of the last lines against its own reports as it starts, and a side that fits them
outvotes one that does not. Where both sides have led, the lines of one stay wrong.

## What is left

- A row is judged by a hash table of recent reports, and no longer by each array's last 64. Quotas and returns still go
  by memory that a start rebuilds. `tests/store/test_same_verdicts.py` finds no difference there, and pins the limits
  that decide verdicts.
