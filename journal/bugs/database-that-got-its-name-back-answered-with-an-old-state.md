# A database that got its name back answered with an old state

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica's database was renamed away, and a clone took its place and was fed. Then the original got its name back.
It answered at its old LSN.

**Cause.** The row of `tidemark.serving` was the database's own, and the server had not restarted.

**Fix.** On a single server that row now also has the version of the database's row in `pg_database`, which a rename changes. So does a `GRANT`. But no
database can be renamed while it has a session, so the row also holds while the session that wrote it lasts, and the gate then renews it.

**Cost.** A `GRANT ... ON DATABASE` or a change of its owner or connection limit, made while no gate is connected, closes a single server as a restart would.
Each guard reads `pg_database` once more, and the gate sends up to five more statements a second. The layout has changed.

**Test.** `RestoredDatabaseTest.aDatabaseThatGetsItsNameBackRefusesButAGrantClosesNone`
