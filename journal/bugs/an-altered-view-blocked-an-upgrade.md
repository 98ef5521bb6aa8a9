# An altered view blocked an upgrade

Fixed. Stop.

**Symptom.** On a replica with a plain role, an administrator had taken over one of the schemas. The first release ran, and the new `check` said
"All is in order". The upgrade then failed for ever with "permission denied for schema", after it had locked out the first release.

**Cause.** The upgrade makes every table's view again, and any refusal failed its transaction. A view with another owner, or with a renamed column, does the same.

**Fix.** The readers' views are replaced under a savepoint, and a batch that is refused is halved. A view that is refused alone keeps its definition, as one
that a waiting site has deferred does, and the log names it.

**Cost.** Until that table is resynced or altered, its view lacks what the new release has changed in views. Only the log says so.

**Test.** `UpgradeObstaclesTest.aViewThatCannotBeReplacedStaysAndHoldsNothingUp`.
