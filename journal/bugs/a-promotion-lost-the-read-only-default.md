# A promotion lost the database's read-only default, and exited with 0

Fixed. Security.

**Found by.** A trial of promotions with ordinary roles.

**How it showed.** The source's database had `default_transaction_read_only = on`. The promoted one took any session's writes, and the report listed nothing.

**Cause.** `rest.sql` skipped that one setting, on the guess that it is only ever set to keep writers off a source that is being left. Every other setting of the database is carried or listed.

**Fix.** It is carried, as a physical standby would. It replaces the replica's own read-only default in the step that opens the tables, since clients find the primary by it. The dry run and the report mention it.
Refusing until it is accepted was the other option. That would leave a database whose policy this is writable until the operator sets it again.

**Cost.** An operator who has set it only to stop the source's writers has to reset it on the promoted database. An export has it only with `--privileges`.

**Test.** `OrdinaryOwnerTest.thePromotedDatabaseKeepsItsBackupsAndItsReadOnlyDefault`
