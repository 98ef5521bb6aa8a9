# A view that was copied to the replica by hand survived a promotion, though it had gone stale

Fixed. Wrong answer.

**Found by.** A tester who ran a bank's reports on the replica.

**How it showed.** The source's view was copied by hand, and a migration then replaced it on the source. After a planned promotion the name still gave the old answer, 1000 and not 2000. The report listed `already exists` among hundreds of such lines, and the command exited with 0.

**Cause.** Only a function of the replica's made way for the source's. The test for this fix found a silent form too: a type that the source had altered counted as made by replication, though the copy had gone without it because its name was taken. So the stale type was accepted, and not even listed.

**Fix.** The replica's view, materialized view, sequence, type or aggregate is renamed to `replica_OID_NAME`, in the transaction that makes the source's (`OwnObjects`). If that fails, the next step renames it all the same, so the name is missing and not stale.
A type counts as replicated only if the copy's own catalog has it. What cannot make way is listed as left out.
`CREATE OR REPLACE VIEW` in place would have kept dependent views up to date. But it would also have kept the replica's grants, on a view that now reads the real tables with its owner's rights, and it cannot change columns.

**Cost.** The renamed objects stay until they are dropped, even if they were exact copies. A view of the replica's that was built on a stale one stays on it.

**Test.** `CopiedByHandTest`
