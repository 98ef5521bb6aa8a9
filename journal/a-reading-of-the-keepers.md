# A reading of the keepers

Someone who had written none of it read `core.keeper`, `role.keeper`, `io.keeper`, `KeptCommits`, `Protection`, `KeeperCheck`, `TailFeed`, `TailRequests` and `TailDecoder`, for false claims, lost WAL, deadlocks of the source and the rights on files. The decoder beneath the tail was not read.
[What it found is fixed](bugs/keepers-vouched-for-what-they-had-not-seen.md), but for [the small matters](keepers.md#what-stays-open) that are listed as open.

## What was suspected, and holds

| Suspicion | Why not |
|---|---|
| `remote_write` returns on WAL that is not synced | A keeper reports as written only what it has confirmed. Before its first confirmation it has no flush LSN, so the source does not count it |
| A confirmation passes the fence | It is computed under the lock that the fence takes, from the end that the report then gives |
| An entry of a recycled file passes for a new one | Its checksum has the LSN. Spares are dropped whenever the LSN goes back, and the new name is synced before the first write |
| A crash amid a cut-off mixes two timelines | The WAL is cut first, and the history is stored before anything is appended |
| A frozen keeper fills the source's disk, or holds up its shutdown | Its slot is temporary, and its walsender times out after 10 s |
| A keeper's own commit waits for the keepers | Its sessions commit with `local` |
| Others can read the WAL | The folder is set to 0700 at each start, and WAL, readings and what was cut off are made with 0600. A node sends WAL only once it is fenced |
| A function's `SET synchronous_commit` escapes the rule | It ends before the commit, and a procedure with such a clause cannot commit |
| The tail is decoded from keepers other than those that were judged | The request names them, and capture fails unless each answers as fenced |
