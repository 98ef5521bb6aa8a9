# What a tail can give

**Problem.** A promotion only named a table that the tail had rewritten, or that had a value without a printer. Keepers had confirmed those commits.

| | Now |
|---|---|
| Rewrites and `CREATE TABLE AS` | Their rows come from the WAL, at any size. With keepers that holds outside the tail too, since a disaster during a moment's resync would lose the table |
| Types | [Ten more have printers](printing-values.md#values-in-a-tail). `check` refuses the rest |
| A row that is too large | The tail ends before it, and the promotion asks for a larger heap. Closing its table was the plan, but that is stored and cannot be taken back, while another try loses nothing. By hand, a value of 150 MB was refused so, and whole with 8 GB |

## What the fuzzer's statements show

`RandomTailTest` runs 120 of them while capture is dead, kills the source, promotes, and compares each table that the promotion has not named. In seeds 1 to 11, on both layouts, **no table had a wrong row.**
Of 16 to 27 tables, 2 to 9 were named. Each needs a resync beside a living source too:

| Cause | Why its rows cannot be kept |
|---|---|
| A type or its schema is renamed or moved, a label is renamed, a composite is altered. By far the most | The catalog forgets the type, and has it described again by the resync. Following that would rewrite the columns' definitions on both layouts, and for a label the keys' channels |
| A key is dropped | Its rows change their channels |
| A column gets another type without a rewrite, such as a domain or `oid` | No new rows are in the WAL, and the old text is not proven to be the same |
| A table with a `regconfig` column is rewritten, as an independent test found | Only a resync checks new storage for the names of temporary objects |
| `ALTER TABLE` follows a `TRUNCATE` | Only a comparison with the source tells capture the new file |

It also met a race on real tables. A gate that had just started knew where the site waited, but not yet for which tables, and the promotion failed with "a table that it cannot name". It now waits for the names.

## The time

A promotion paused for 0.5 s after each advance of the gate, in case frames were in flight. None follow a tail, so it no longer does. 50 MB [now take 4.8 to 5.1 s](keepers.md#in-turns-and-traced) on real tables.

## Details that the manual leaves out

### What is covered

The replicated tables' rows and DDL, large and prepared transactions, `setval`, and without shards also most rewrites and `CREATE TABLE AS`, of any size. A transaction that is only prepared is left out, like any that has not committed.
After a migration that renames or alters a type, renames a label or drops a key, wait for `status` to show the source as protected again.

| Not covered | `check` | `status` | The promotion |
|---|---|---|---|
| A list that can be met without a majority of the keepers, such as `ANY 1`, or one with `*` | Warns | Unprotected | Refuses |
| `synchronous_commit` is `off` or `local` for the server, the database or a role | Warns | Unprotected | Refuses |
| Sessions that began while their role or database had such a setting, which they keep | | Unprotected, naming them, if any keeper that answers has seen the setting. So end the sessions of a setting that you reset before you turn keepers on | Refuses |
| Tidemark's own role or URI sets `synchronous_commit`, which hides the server's value | Warns | Unprotected | Refuses |
| A session sets `off` or `local` itself, or its wait is cancelled, for which PostgreSQL warns and reports success | | | Cannot know |
| The list was weakened while no keeper could see the source, or in its last 0.2 s | | Unprotected | Cannot know |
| A table has [a type without a printer](printing-values.md#left-to-the-walsender) | Refuses | Unprotected | Names the table, if the tail has such a value |
| A server that cannot be decoded physically, whatever `decoding` is | Refuses | Unprotected | Refuses |
| A closed table | | Unprotected | Names the table |
| In the tail, DDL that needs a resync or fires no event trigger | | | Names the table |
| In the tail, a row above a fifth of capture's heap for buffers, or anything else at which the decoder gives up | | | Refuses. The tail ends before that commit |
| Only a minority of the keepers has found that the source was restored | | Unprotected | Refuses |
| The time until capture has caught up after the initial sync, or after a keeper was full | | Unprotected | Refuses |
| Roles, other databases, excluded and unlogged tables, large objects | | | Says if the tail may have changed roles |

`check` also refuses a replica in the source's server, and `synchronous_commit = remote_apply`, whose commits would hang: a keeper never reports WAL as applied.

`status --json` has `protection`, which is null without keepers. The command, the page and the metrics ask the keepers themselves, so they need no gate for it.

| Field | |
|---|---|
| `protected` | Whether a disaster now would lose no acknowledged commit. The metric is `tidemark_protected` |
| `synchronous_standby_names` | The value that the source should have. `check --json` has it in the same place |
| `unprotected` | Each reason why not |
| `keepers` | `name`, `node`, `lsn`, `bytes`, and a `problem` unless it confirms and has all that a promotion needs |
