# `run` exited if it started while a database had no room

Fixed. Stop.

**Found by.** A tester of the core, in the promise check.

**How it showed.** `run` started with an empty data directory while the replica's disk was full, and exited with 2: "could not write init file". A server without a free connection slot did the same.

**Cause.** The first check [waited only for a server that was down](run-exited-if-it-started-before-its-databases.md), and took any other refusal for a mistake in the configuration.

**Fix.** It also waits after an error of class 53, insufficient resources.

**Cost.** None.

**Test.** `FreshStartTest.runWaitsForADatabaseThatHasNoRoomForASession`, which uses a connection limit. The full disk was not tried again.
