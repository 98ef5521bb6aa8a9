# The only site's head went on answering beside its promoted copy

Fixed. Wrong answer.

**Found by.** A tester of [the fix for a spare head](a-spare-head-opened-beside-the-promoted-one.md).

**How it showed.** A spare copy of the only site was promoted. The nodes ended, and the head went on answering from the other copy. With several sites, a head that a gate had closed opened again once ZooKeeper's data was lost while the promoted servers were away.

**Cause.** With one site, the first thread that found the promotion ended the process, and a sole head's lease has no end. Only ZooKeeper had a record of the promotion.

**Fix.** Whoever closes a head for this reason writes the promoted server's address on that head (`PromotedPeers`), which then refuses every lease. A gate removes the record once that server answers as not promoted, or has left the file.
A node closes the heads before it ends, also when it finds the promotion as it starts. It goes on running while a sole head that may still have a copy to read does not answer.
Leaving it to the gate was the first idea. But any role can end the process, also while the gate is about to open the head.

**Cost.** One more table on a head. [A head that nobody reaches](a-spare-head-opens-if-no-gate-has-seen-the-promotion.md) still answers.

**Test.** `UnreachedHeadTest`
