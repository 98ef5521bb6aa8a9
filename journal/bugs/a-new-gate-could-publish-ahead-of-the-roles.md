# A new gate could publish commits ahead of the roles

Fixed. Security.

**Found by.** Reading [the design](../roles-before-commits.md).

**How it showed.** Only by a test that writes the roles into ZooKeeper in capture's place. The takeover itself was not forced.

**Cause.** A gate reads the roles from ZooKeeper as it takes over, and gets later ones from capture. Capture and the workers can go on with the former gate for a moment.
If an apply node then came over before capture, the new gate published what that had applied, with the roles that it had read. A revoked member would read those commits until capture arrived.

**Fix.** Until capture has reported to it, a gate reads the roles again when an apply node joins, and when it has shut the former gate out of a copy. Those are the only ways in which it learns of progress that it has not allowed.

**Cost.** Those two steps need ZooKeeper while capture is away.

**Test.** `OpeningTest.aNewGateHasTheRolesOfAllThatWorkersAppliedForTheFormerOne`.
