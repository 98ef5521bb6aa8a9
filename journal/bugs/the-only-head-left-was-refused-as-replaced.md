# After an ordinary failover, `promote --replica` refused the only head left

Fixed. Stop.

**Found by.** A tester of [the check for a replaced head](a-replaced-head-was-promoted-without-a-warning.md), which caused it.

**How it showed.** The heads had changed places. Source, node and the active head were lost under load. The other head was refused, since the other copy "has later commits", though both copies had the same.

**Cause.** The other copy's furthest channel was compared with the slowest channel of the head's own copies.

**Fix.** The LSNs that the copies have reached as a whole are compared. The head is refused only if every shard has a copy beyond it, or may have one among those that cannot be asked.

**Cost.** None. The head is still refused if the other copy is ahead by a little, since readers may have seen that. The hint says how to promote that state.

**Test.** `SpareServersTest.theOnlyHeadLeftIsPromotedThoughSomeChannelsAreAhead`, with one shard. No test has several.
