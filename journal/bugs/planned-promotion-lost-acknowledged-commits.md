# A planned promotion lost acknowledged commits, and said that it had all

Fixed. Lost data.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A client that reconnected and said `BEGIN READ WRITE` went on committing on the source, and so did a
subscription. Dozens of rows were missing from the promoted database.

**Cause.** The source was only made read-only by default, only the older client sessions were ended, and nothing looked for later
commits.

**Fix.** The stop also revokes `CONNECT` from everyone but Tidemark's role, in the same transaction, waits for the sessions that
were just connecting, and then ends all clients. An enabled subscription is refused beforehand. Last before the fence the command
watches the source for a second, and refuses if a transaction has written or any channel has applied a later commit. `CONNECTION
LIMIT 0` would have locked out a Tidemark that is no superuser, and with it the next attempt and `destroy`.

**Cost.** Writes stop for a second longer; for five if a superuser was connected. Clients cannot read the old source either, nor can other consumers of its WAL
reconnect, until the statements that the report prints are run. An administrator who stops the source by hand has to revoke
`CONNECT` too.

**Test.** `StoppedSourceTest.killedAtRandomUnderWritersItLosesNothing`,
`aWriterThatCannotBeKeptOutMakesItRefuse`, `aSourceThatWasOpenedAgainBehindTheFenceIsNotSaidToBeComplete`
