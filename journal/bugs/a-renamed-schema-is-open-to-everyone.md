# A renamed schema is open to roles that the source keeps out

Fixed. Security.

**Found by.** `RandomSwitchoverTest`, once: after `public` and another schema had been swapped four times, a switchover gave everyone `USAGE` on the other. Five aimed tries did not show it. Reading the code then gave two ways, which both repeat.

**How it showed.** A schema that the source renamed to `public` was open to all, if the source had had none of that name since the sync. And a schema that was renamed twice in quick succession left its grants on the name in between, for the next schema of that name.
A promotion keeps such grants, as it does an operator's.

**Cause.** The `public` of a new database is open to all, and only a new schema of the source's closed it. And `pass_on_usage()` gave a new name all of the old one's `USAGE`, ahead of the LSN and with no record. Following knows only the names of the LSNs that it publishes.

**Fix.** A schema that takes the name `public` closes it too. Only the replica's own grants are passed on, and the source's come with the LSN.

**Cost.** Until a rename is published, the source's readers get 42501 for the new name, which that LSN does not have.

**Test.** `DefaultPrivilegesTest.usageDoesNotPassAlongAChainOfRenames`. Which of the two ways the random test had met is not known.
