# DDL whose changes cannot all be printed holds back the grants at a promotion

Open. Lost data.

**Found by.** The design of [the definitions that travel with their commit](../definitions-with-the-commit.md).

**How it showed.** A function is moved to another schema while a table of a view that calls it is locked exclusively, and the source is lost before that lock ends. `promote --source-lost` lists the view as left out.
If more than views could not be printed, it also says that the definitions are out of date, exits with 1, and gives no grants until it is run again with `--accept-old-grants`. One or the other happens if the source is lost before the next reading, at most 5 s after:
- any other rename under such a view that [is not undone](a-rename-beside-a-lock-lost-a-view.md): of a schema or a label, of another owner's object, of an overloaded routine, or under a policy or a routine's parsed body;
- `ALTER EXTENSION`;
- a `COMMENT` or change of owner on an object whose table is locked exclusively, or a `GRANT` there in an old snapshot ([others are fixed](a-revoke-beside-a-lock-was-not-reported.md));
- a rename beside another transaction's DDL, or DDL in a snapshot that has missed other DDL on the same object;
- a transaction that stayed open, after its DDL, beside more than 256 other DDL commands;
- a change to an object with over 5 MB of definitions;
- DDL that the functions of format 5 reported, just before an upgrade.

**Cause.** Printing a definition takes a share lock on its tables, for which a user's command must not wait. A rename takes no lock on what prints the name, so a concurrent transaction can print the former one.

**What is fixed.** One such view used to hold back every grant, so that no application could work after a disaster. If all that is unknown are views that are left out, the other objects' rights are exact, and are now given (`DefinitionReplay.hasAllRights`).
The view's own grants are dropped, since another object may have its name by now. The exit code is then 0, as for anything else that is listed. `LastRevokeTest.aViewThatCouldNotBePrintedIsLeftOutAndHoldsBackNoOtherGrant` has that.
Replaying the command's text was not built: a trigger sees only the client's whole string, or a call of the function that has put the command together.

**What was tried.** Two transactions that change one object at once are merged item by item.
Publishing no such commit was built as a prototype: `DefinitionFollower.publish` rolled back while the replay lacked DDL. In the case, an insert into an unrelated table was then not published while the lock lasted (15 s),
and the promotion said and withheld the same as before. It ends at what has been applied, and not at what has been published. To end before the DDL it would have to discard every later commit, for the sake of one view that it lists. So that was not kept.

Making the unprinted object under the former names, and renaming afterwards, [has fixed](a-rename-beside-a-lock-lost-a-view.md) the renames of tables, columns, routines and types under a plain view of the same owner, also once readings have passed over it.
Holding the commit in capture instead would stop the queues for as long as the lock lasts, so a lost source would cost more, and not less.

Letting the trigger wait for the lock was tried with a trigger of one line, which prints the view. A job had locked one of the view's tables, and then wrote to the other, whose column was being renamed.
PostgreSQL found a deadlock, and ended the rename; without the trigger neither waits for the other's end. So that would make sound work on the source fail, and still do nothing for concurrent or old snapshots.
To close those, all DDL would have to take one lock until it commits, which adds such deadlocks between any two migrations.

Not tried: former names for schemas, or for policies; finding the members that `ALTER EXTENSION` has changed by its locks.

**Checked.** It exited with 0, and now exits with 1 until the operator accepts. Two cases that it did not notice at all [are fixed](replayed-definitions-could-be-out-of-date-unsaid.md).

**How to avoid it.** Create the view again. If the grants are withheld, promote again with that option, and repeat the last DDL.

**Test.** `move_under_a_view_with_a_locked_table` in [it/known-issues](../../it/known-issues), expected to fail.
