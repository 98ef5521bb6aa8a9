# Commands used the password of the last `run`, though the file had a new one

Fixed. Stop.

**Found by.** A tester of the fixes of format 7.

**How it showed.** The replica's password was changed, there and in the file, while `run` was stopped. `promote --source-lost --config` failed to log in, and its hint was to put the right password in the URI.

**Cause.** The file was only compared with `run.json`, whose URIs were then used.

**Fix.** A password in the file replaces the stored one of the same database and user (`Config.withPasswordsFrom`).

At first a stale password in the file also replaced the one that `run --source` had been given, so that `verify --config` failed to log in. Now `run` records which of the file's URIs its options have overridden, and those count only once they have changed.

**Cost.** None. With `--data-dir` alone, or a password that is not in the file, a stored one is still used until `run` has been started again.

**Test.** `ConfigFileCommandsTest.aPasswordInTheFileReplacesThatOfTheLastRun`, `aPasswordThatRunHasOverriddenIsNotUsed`
