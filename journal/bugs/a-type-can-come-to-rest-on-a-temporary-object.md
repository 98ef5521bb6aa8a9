# A type that was in use could go with a temporary object unseen

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A domain's owner gave it a temporary function as its default. The session's end dropped the function, the domain and the columns of that type.
The replica showed those columns until the next comparison.

**Cause.** A session drops its temporary objects without an event.

**Fix.** Capture [looks at the catalogs](ddl-without-a-trigger-shows-half-a-transaction.md) before it passes on a commit, and closes a table whose columns have changed unreported.

**Cost.** None beyond that fix's.

**Test.** `UnreportedDdlTest.aColumnGoesWithATemporaryFunction`
