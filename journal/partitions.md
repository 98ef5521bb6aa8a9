# Partitions are tables, and their parents are views

## The problem
Readers ask for the root, but rows live in the leaves, each with its own column order, key, indexes and replica identity. Leaves
come and go every day, which is what partitioning is for.

## Options
These were weighed from PostgreSQL's manual, not measured.
- **Publish through the root**, into one table. A leaf's `TRUNCATE` is then not sent, nor are the rows of an attached table; dropping
  a partition becomes a delete of its rows; and promotion would have to split the table again. A published root also publishes
  each new partition at once, before it has a replica identity.
- **Publish the leaves**, each as an ordinary table. **Chosen.** Capture, apply, the initial sync and `verify` know nothing of partitions.
  Attaching or detaching changes only a view, and plain inheritance is the same case. A row that moves is a delete in one table and
  an insert in another, with all its values.

So every partition is readable under its own name too, and has its own channels.

## The parent's view
The view is a `UNION ALL` of the tables that store the partitions' rows, with the check that the replica is readable and the condition on the LSN outside the union. The planner flattens only branches
without a condition of their own, and only then can a join probe the partitions' indexes (`TablesTest`). A union of the partitions' views
would scan them all for each join.

## What it costs
The replica does not know the partitions' bounds, so a look-up probes each partition's index, and a range that the source answers
by pruning alone scans them all. Each partition is also three tables on the replica.
