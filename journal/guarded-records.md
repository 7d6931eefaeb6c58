# Guarded records: tokens and repeats are judged in the ledger

A node checked a token, and later wrote. A pause between the two let a revoked admin issue a token after the others had
listed them. A client that lost an answer sent its request again, and the service could not tell.

## Decision

A change is one `GuardedPut`: the setting, the versions of all that it rests on (its token among them), and settings to add
beside it (its receipt, a tie set's author). `GuardedReports` lose the rows that their token may not bring. Reads pass the
barrier before the token is trusted.

An old ledger would ignore a further field, take what a new one voids, and so diverge. So both are new kinds of record, in
entries of format 2, and an old node stops at them. The first is the setting `guarded`. A node writes it if it founded the
site, or hears all the nodes and no old one, or has heard no old node for 20 s. From then on plain `Reports` and `Put`s are
void, except the leader's, and the archive has format 2. We first thought that stopping an old node's ledger was enough. But
such a node can still append, and can skip the entry by copying an archive.

Until then a change is stored whole under `pending`, by a plain `Put` that fails if another change came since it was decided.
It is then carried out as plain `Put`s, by any upgraded node that meets it.

A token's secret must be the same for each copy of its request, and is never stored. It is an HMAC of the request and its
key, under the caller's secret.

## Options that lost

| Option | Why not |
|---|---|
| Only check the token after the barrier | It leaves the write that is already on its way, and two admins who revoke each other. Reports fall back on it during an upgrade. |
| A barrier for each request of reports | A second round trip on the way of every shot. And a node that is cut off must still take uplinks. |
| New fields in `Put` and `Reports`, with every entry in format 2 | An old node that copies an archive skips the first such entry, and may itself gather another node's record into one of format 1. An unknown kind stops it in any entry. |
| The switch as a field of `State` | An old node that copies an archive drops the field. It keeps settings. |
| Fall back whenever an old node beats | One that is stopped at format 2 restarts its service, and beats, every second. |
| Never send such a request again | The operator is left with an unknown outcome, and perhaps a token that nobody has seen. |
| Never write `mark/INCIDENT` | Nodes of 0.4.0 would show none of that incident's marks until they were upgraded. |

## Costs

- A viewer's or admin's call passes one more barrier, and a feed that resumes passes one. Callers share them.
- `/v1/basemap` and `/v1/overlay` answer 503 with no majority. A starting node answers 503 until it knows the time.
- During an upgrade each record of reports waits for a barrier too, and a change takes four or five writes and leaves a receipt.
- Earlier releases cannot open an archive or backup from after the upgrade.
- Each change with a key leaves a receipt of about 100 bytes, for good.
- An old node that is away for 20 s after the others are upgraded serves nothing until it is upgraded too.

## Left open

- While an old node runs, requests that reach it get its behaviour. One of 0.3.0 shows viewers the arrays' names, and
  ignores limits.
- Meanwhile the upgraded nodes judge the token of reports one write early.
- A node that is cut off cannot know of a revocation, and still answers `/v1/nodes` and `/metrics`.
