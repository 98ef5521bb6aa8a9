# Beside a promoted first site, `resync --all` and a start without the data directory were refused

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** The first site had been promoted, and a second was still fed. `resync --all` said that nothing had been copied yet. After the loss of the data directory `run` ended with 2, so the second site was not fed.

**Cause.** Both went by the records on the first copy in the configuration.

**Fix.** At first only the message was changed. Since the sites are in a record, `resync --all` makes the next site the first (`FirstSite`), and a `run` without a data directory leaves out the promoted sites that come before one in use (`RetiredCheck.outOfUse`).
The open bug's case for `resync --all` still "failed as expected" after that, since it looked for the words "has been promoted", which the successful command prints too.

**Test.** `StoppedSourceTest.afterADrillOnTheFirstSiteARestartedRunFeedsTheOther`
