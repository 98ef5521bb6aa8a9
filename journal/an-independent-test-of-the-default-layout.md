# An independent test of the default layout

It asked whether a site gets the layout that [the table in the manual](../docs/starting/layouts.md#which-one-a-site-gets) gives it. **No site got another.**

The archive of `31f2b1976` was unpacked outside the checkout, and `tidemark run` ran from it as an ordinary user of the machine. The replicas had PostgreSQL 15 to 18, and loaded the archive's own libraries.
An ordinary role owned the source's table. After each step a new row had to reach a reader that had only the source's grant, and the layout was told by whether the table was a view.

| Site | Step | Layout |
|---|---|---|
| New | The library and a superuser | `tables` |
| | No library; the library, but no superuser | `versions` |
| | Its server starts 25 s after `run` | `tables` |
| Row versions | The library is loaded later; the database is then emptied under `run` | `versions` |
| | The role becomes a superuser, and `resync --all` follows | `versions` |
| | `destroy`, and a new start | `tables` |
| Real tables | The database is emptied; the data directory is removed; `apply.cutoff-cap` is set | `tables` |
| | Emptied, on a server that has lost the library | It waits, and the log names the fix. `tables` once the library is back |
| Filled by `04c07c65`, beside the library | Upgraded; emptied before this release's first start | `versions` |
| | The database and the data directory are both lost | `tables` |
| Added by `reload` | No `layout`, beside row versions; then the old one is retired, and the new one emptied while `run` is stopped | `tables` |
| | `layout = "versions"`, beside real tables that are then retired | `versions`, and a cut-off works |

`check` named the same layouts beforehand, and `versions` for a new site with `apply.cutoff-cap`. It exited with 2 for `layout = "Tables"`, for `"tables"` without a superuser, and for `"versions"` on a database of real tables.

With no compiler on the path, `./tidemark demo` said so, went on with row versions, and exited with 0.

## Found

All are small, and have been mended since.

- Without a compiler, `demo --layout tables` names the fix, but amid a Java stack trace.
- If the file says `layout = "versions"` and the database has real tables, the first lines of `check` say "Layout versions", and advise adding a site for real tables. It does refuse.
- What a site was first filled in is remembered in its database and in the data directory. With both gone it counts as new, and may get real tables, without cut-offs. The manual's row does not say so.

## What failed in the test itself

The first run had six replicators on ten overloaded cores, where a start took a minute. Nine steps missed its 70 s. With fewer at once and 170 s, those that were repeated took 7 to 48 s.
The two of the role without a superuser were not repeated; that site did answer, with row versions, after the resync that followed.

Not tested: a cluster of several nodes, shards, a switchover, and a library of another release.
