# `pg_restore --clean` on the source failed at the signing secret

Fixed. Harm to the source.

**Found by.** A tester of the operator's tools.

**How it showed.** The restore's `REFRESH` of `signing_secret` raised "must not be emptied". With `--single-transaction`, nothing was restored.

**Cause.** [The trigger refused](emptying-all-materialized-views-stopped-replication.md) every refresh that left the view without a secret while the slot was there. A restore makes the view anew, and it never had one.

**Fix.** Only `WITH NO DATA` is refused. No other refresh takes a secret away. After the restore, replication stops and asks for `resync --all`, as it did after one that went on past the error.

**Cost.** None.

**Test.** `SigningSecretTest.aDumpCanBeRestoredOverTheSourceInOneTransaction`
