# A user's function that never returned held up a promotion behind the fence

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role of the source had a policy whose literal ran a domain's check, which slept on the replica. The conversion waited in that step, and neither database took writes.

**Cause.** All tables opened together after the last step, and no step had a time limit.

**Fix.** Until the tables are open, a step that runs as another role gets 5 s, and one more for each MB of the tables that it has locked. Then it is *put off*: its session is ended, since a function can catch a
cancellation, and the command resumes without it. Its own table stays closed. When all else is done, it runs again with no limit, so the timer loses nothing. A step that makes itself read-only is left out like any that fails.

**Cost.** A step that rightly takes that long starts over once. The command still does not end while such a function runs, and each such step delays the other tables by its limit.

**Test.** `UsersCodeTest.aFunctionThatDoesNotReturnKeepsOnlyItsOwnTableClosed`
