# A plain role that was a superuser for a while has lost its views

Fixed. Stop.

**Found by.** A tester of the fix for [restored-replica-took-row-locks](restored-replica-took-row-locks.md).

**How it showed.** Tidemark's plain role on the replica was a superuser for one start. At the next `ALTER TABLE` on the source, the whole site stood still: "must be owner of view accounts".

**Cause.** That fix, which stays because the old bug gave wrong answers. It gives a superuser's views to `tidemark_views`, and a plain role can neither alter them nor take them back.

**Fix.** A superuser that gives views away leaves itself one function, `take_view_back`, which belongs to the bootstrap superuser. It gives a view of `tidemark_views` in this database
to a caller who has the rights of the owner of `tidemark_data`, and does nothing else. A plain role calls it for each such view when a gate or a worker connects, and before a sync or a promotion
(`DemotedRole`). Workers that were connected at the demotion connect again.
To leave the views with a superuser would let `FOR SHARE` skip rows. To make the role a member of `tidemark_views` would let it read every database of the server.

**Cost.** One more `SECURITY DEFINER` function, unless Tidemark's role is the bootstrap superuser or never was a superuser. Taking a view back locks it for a moment, and a schema change waits for a reader
that holds this up. A role with the rights of `pg_write_all_data`, which `check` refuses, does not get the views. Nor does one after a restore without owners or privileges, unless Tidemark has since started as a superuser; run
`REASSIGN OWNED BY tidemark_views TO` that role then. The layout changed.

**Test.** `RowLocksTest.aRoleThatIsNoLongerASuperuserTakesItsViewsBack`
