# When a copy counts

Independent tests found seven ways in which a recovery, a backup or a restore used a copy that was stale or could not be read, and
said nothing. Each path had its own sign that a copy was good: the end of a log, a position, the settings' list of replicas, or a
listing. One rule now serves them all:

- A source counts only as far as its archive and its log join, which is shown by reading the log.
- Nothing is replaced until its successor has been shown to be whole.
- What cannot be read is an error, and not an absence.

## A newest log that has moved on from its own archive

| Option | Verdict |
|---|---|
| Ask for `--accept-loss` | Not enough. The records are all on the disks that are left, and the operator would have no way to keep them. |
| Have a waiting replica copy a later archive by itself | No. With no majority, nothing has yet turned away a node whose history has forked, and every power cut would run this path. |
| Send the log's end to the node with the later archive | No. It needs a new message of up to a gigabyte, where copying an archive exists and is checked. |
| **On the operator's order, copy a later archive, and then begin only if the log joins it** | **Yes.** The last check is made on the stopped disk, so it also covers a member that was running when the command asked. |

`--from-archive` still passes over a damaged log, with a warning, since it is the way out when logs have failed. It refuses a sound log
that has moved on, since that proves that most replicas had a later archive.

## A stopped site's backup

The first version matched folders to the log's voters by their addresses. It refused a sound site, because a member that is killed young
has nothing in its database, not even its own address. The write-ahead log always has the member's id.

## A single node

| Case | Option | Verdict |
|---|---|---|
| The archive and the log are both gone | Start from the spare | No. The spare may be days old, so reports would be lost and revoked tokens work, in silence. |
| | **Refuse, and let `backup --incomplete` take the spare** | **Yes.** The restore then asks for the changes since. |
| The archive is damaged, and so is the log after the spare | Rebuild as far as the log reads | No. The damaged archive usually has more. |
| | **Stop, and leave the archive in its place** | **Yes.** To make that rare, the node reads the spare and its log at each start and daily, and renews the spare on damage. |
