# Backups that leave the site by themselves

A site's history went with its building, unless somebody ran `soundfix backup` and carried the file away. `backup s3://...` even
made a local folder named `s3:`. These sites have nobody awake, and a thin link that breaks.

## What is stored

| Option | For | Against | Verdict |
|---|---|---|---|
| The files of `backup --since`, as multipart uploads | They exist | A file can go only when no kept backup rests on it, so the first stays for ever, or all of history is sent again now and then. `--since` reads the whole chain to check it. Another node cannot finish the upload. A part has at least 5 MB. | Not built |
| One object for each segment, and one for the SQLite file | The bucket looks like a node's folder | A broken link costs up to 40 MB, which is 19 minutes at 280 kbit/s | Not built |
| **Pieces of 2 MB named by their SHA-256, and a manifest that is written last** | Resuming, incremental backups, takeover and checking a download are all one rule: send what the listing lacks. No backup rests on another. | Only soundfix can put the files together | **Yes** |

The SQLite file is made by the same code as any backup, without its segments, and is kept in the node's folder until it is stored.
A restore fetches it and the segments into an ordinary archive, so the restore itself did not change. The SQLite file is sent whole
each time. It holds up to a day or 40 MB of each series, so a small site's second backup on the same day is no smaller than its first.

| `bench.stored_backups`, on loopback, on a full machine | First | After a fifth more | Restore |
|---|---|---|---|
| 60 arrays, an hour at the peak | 4.4 MB, 0.4 s, 0.2 s of CPU | 5.3 MB, 0.8 s, 0.6 s of CPU | 0.5 s |
| 20,000 arrays, five minutes at the peak | 140 MB, 4.1 s, 1.6 s of CPU | 59 MB, 1.6 s, 0.7 s of CPU | 2.9 s |

boto3 is the library, since it takes an explicit key and has a hook by which to pace a request. It loads in 0.3 s. obstore was not tried.

## What may be deleted

- Each history has its own folder, named by the site and by the floor of its cursors, which a restore moves. A restored site could
  have shared its predecessor's pieces, and saved a full upload. But the predecessor may still run, and S3 has no lock that all
  stores honour, so one could delete a piece just as the other came to rely on it.
- The log has the ids of the backups that the schedule began, and only those are deleted. So a backup by hand stays, and so do the
  later ones of a cloned machine, which has the same floor.
- Backups are ordered by their position in the log, and not by any clock.
- A piece goes once no manifest in the folder lists it. One that no manifest ever listed gets a day, since an upload may be going on.
  While a manifest is unreadable, no piece goes. If it is not the schedule's own, that is shown as a problem.
- A try that follows a failure prunes first, or a full place could never be emptied. An id stays in the log until its backup is
  deleted, since that may be on a disk that is away.

## Damage

Sharing has a price: one bad piece spoils every backup that lists it. Reading all pieces back would cost the whole history each
day. So the manifest keeps each piece's ETag, or its file's time, and the next backup sends again any piece that has changed or
gone. That mends the earlier backups too. The first version trusted a piece from an unfinished upload if its size was right, which
would have recorded a damaged one as sound. It is now compared by MD5, or read back.

Decay leaves the ETag alone, so pieces must be read as well.

| Option | Verdict |
|---|---|
| Read all of them with each backup | No. A year's 24 GB would take eight days at 280 kbit/s. |
| Read a `keep`-th of them, so that no bad piece outlasts every backup that was sound | No. That is 13 hours a day on the same link, and the older backups share the piece anyway. |
| Read them before the manifest is written | No. On a link that keeps breaking, no backup would ever be finished. |
| **After the manifest, read the next 32 MB of a bucket or 20 GB of a folder, or a hundredth of the pieces if that is more** | **Yes.** A small history is read whole each time, and any other within a hundred backups. The log keeps the place. |

## Who does it

Not the leader: it may be no replica, and so lack old segments, and it changes more often than a slow upload can bear. The log names
a node, which keeps the turn while it runs. The next takes over when it dies, or after three failures running, since the fault may be
its own disk or its copy of the key.

The process has the lowest priority, but that does nothing for the link, where an upload can queue ahead of alerts. `max_mbit_s` paces
the bytes. It has no default, since no one speed suits both a satellite link and a site that makes 560 GB a day. The delay to alerts
on a shared thin link has not been measured.

One live run of 20,000 arrays, on three nodes of two cores, was asked for a backup every 30 s. Under traffic each took 16 to 20 s.
It had 99.80% of sounds within 2 s of their third report, as did a run with no backups. Its p50 and p99 were 209 and 1,333 ms, against
135 and 730 ms. Other work loaded the machine more during the first (about 55 against 30 to 45, on 32 cores), so the pair does not
show whether backups cost any of that. It needs a quiet machine.

## Tests

SeaweedFS stalls for 20 s after each start, so the test of a store that is down closes a relay in front of it. Killing the server
itself gave the same result. That test once failed because the store went down between a backup and its pruning, which the site
rightly reported in other words than the test awaited.
