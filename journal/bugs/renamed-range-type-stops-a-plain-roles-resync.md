# A renamed range type stopped `resync --all`, if the replica's role was no superuser

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A range type was renamed on the source while Tidemark was down. Each attempt of the sync then failed with "must be owner of
function", and readers were refused.

**Cause.** A type that no longer fits was moved aside with its constructors. PostgreSQL gives those to the bootstrap superuser, whoever made the type.

**Fix.** Such a role leaves the constructors where they are. If they are in a new range's way, that is created under spare names and then renamed.

**Cost.** Its constructors then keep the spare names, so readers have to write `'[1,2)'::span` and not `span(1, 2)`.

**Test.** `FullResyncTest.aRoleThatIsNoSuperuserFollowsRangeTypesThatTakeEachOthersNames`
