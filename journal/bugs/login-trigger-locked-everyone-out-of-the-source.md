# With a login trigger that writes, an interrupted promotion locked everyone out of the source

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** On PostgreSQL 18 the source recorded each login in a table. After Ctrl-C the promotion could not give the source back.
Neither the next attempt nor `destroy` could connect, and no database took writes.

**Cause.** The trigger runs under the database's read-only default, before a session can turn that off, and its failure ends the session.

**Fix.** A connection that fails with 25006 is made again with the default turned off in its options.

**Cost.** The trigger records Tidemark's logins on the stopped source. One that falls into the watch before the fence makes the promotion refuse.

**Test.** `StoppedSourceTest.oneThatIsInterruptedGivesTheSourceBackAndALoginTriggerIsNoObstacle`
