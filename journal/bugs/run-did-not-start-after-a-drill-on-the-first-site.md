# After the first site had been promoted, `run` did not start, and the other site was not fed

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** Of two sites, the first by name was promoted with `--source-lost`, as in a drill. The other went on until `run` was restarted. That ended with "has been promoted", and the source retained WAL until the file was edited.

**Cause.** `run` checked the first copy of the first site, whatever other sites there were.

**Fix.** With a data directory that has been used, it checks the first site that has not been promoted, and warns of those before it. It ends only if all have been.

**Cost.** None. A start with an empty data directory, `check` and `resync --all` still refuse until the promoted first site is taken out of the configuration.

**Test.** `StoppedSourceTest.afterADrillOnTheFirstSiteARestartedRunFeedsTheOther`
