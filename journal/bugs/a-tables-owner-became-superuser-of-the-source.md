# A table's owner became a superuser of the source

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** The owner made a partial index whose predicate calls its own function, and commented the table's array type as
Tidemark does to note a former replica identity `USING INDEX`. At `destroy`, or when the table left the selection, the function
ran as the superuser who had installed Tidemark.

**Cause.** `restore-identity.sql` ran `ALTER TABLE ... REPLICA IDENTITY USING INDEX` for the name in the note. PostgreSQL
evaluates the index's predicate and expressions before it refuses the index. Checking the index first is not enough, since the
owner can swap indexes by renaming them.

**Fix.** That command is never run. A superuser's installation checks the index in the catalogs, and writes the two catalog rows
by OID. Any other leaves the identity as it is, and warns with the statement for the owner. So a note leads only to what its
writer could do anyway.

**Cost.** Without a superuser, an identity `USING INDEX` is not given back by itself. The installed SQL changed.

**Test.** `SourceEscalationTest.aForgedNoteRunsNothingAtDestroy`, `aForgedNoteRunsNothingWhenItsTableLeavesTheSelection`;
`anIdentityIndexIsStillGivenBack` guards what has to go on working.
