# What the work on growth noticed, with no entry or case

From the status of `94ff4fc9`. The fixes up to `04c07c65` were made beside that work, and may have ended some of these. None was tried again after the merge.

- **A node's [heap fills for some seconds](handing-over.md#the-heap) in a drain at the bank's load.** None has run out of memory. The cause is not found, and it has no case.
- **`RowsBesideDdlTest` failed once, and may again:** the rows waited for the schema change. 112 more changes under load did not repeat it. By reading, channels that are polling when a change begins
  each take a further connection until it ends, so the last may get none. That costs lag, and no row.
- `retire` does not wait for a site that is down or being filled, which may then open with an older state. The three newest tests of `ReloadTest` were not seen failing without their fixes, and repeat some set-up.
- `switchover` exits with 0 when its comparison is `incomplete`. After `destroy`, `check` on the same replica blames a lost slot.
- In faults at the bank's load, a node with all roles had up to 1,133 MB resident.
- Failed once under overload, and not traced: `PhysicalDecodingTest.aRestart…` with useless stored catalogs. `ClosedTablesTest` and `StoppedSourceTest` each lost a process, perhaps to a stray signal from a timing script.
- A huge row in an open transaction can make the physical decoder take over and give up again and again.
- [Compactions](undo-growth.md) may hold the workers for a twenty-fifth of the time.
- At a cut-off, a view that looks access rights up in a table sees that table's past.
- By reading, under logical decoding: a commit that is open across a renamed label or a changed publication can decode differently the second time. A crash just after it would pass for a restored source, and stop capture. If the queues are lost in such a
  crash, a copy that is away and ahead needs an operator.
- By reading: a server that restarts amid the commit that first passes a quarantined table may refuse readers until that opens.
- `ChangedSiteTest.aCopyThatIsBehind…` failed once under load, for no known reason. A node that was demoted for slowness shows a problem for ten minutes.
- The tellers of `core` make the source log a warning about `SET LOCAL` a thousand times a second, beside a standby too.
- TimescaleDB makes no hypertable of a table that Tidemark has published. Citus was not tried. Beside unpublished inserts, an HNSW search found 7 of the same 10 rows.
- `TZ=IST` still prevents every connection. `ZonelessLogin` edits the driver's login to learn the source's time zone, and is untried with GSS.
- A client with Tidemark's role and application name survives the stop of the source. `promote --replica COPY` tells no other server. On PostgreSQL 19 a domain's check can stay `NOT VALID` after a lost source, which the report lists.
- A renamed role keeps or lacks its limits for up to ten minutes. A site that waits also waits for a reader that cannot be ended, and `verify` cannot read it meanwhile.
- `verify` exits with 1 beside a duplicate index, or a user's index with a function, since it cannot read those.
- With a plain role, a view that is given to a superuser stops publishing until it is given back.
- `SequenceLeaps` and `ReceiptKeeper` are not under the simulation. No test restores a machine's real memory.
