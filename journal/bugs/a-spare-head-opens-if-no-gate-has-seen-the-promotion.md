# A head answers after a promotion that has left no trace on it, nor on anything that its gate can reach

Unavoidable. Wrong answer.

**Found by.** A developer, while fixing [the same under a running gate](a-spare-head-opened-beside-the-promoted-one.md).

**How it showed.** Tidemark was stopped, and one head and its copy were promoted with `--replica` while the other copy was away. Tidemark then started while it could reach only the other head and copy. That head answered, without the promoted database's writes.
The same follows if a gate had seen the promotion, but could not reach that head, and ZooKeeper's data was lost afterwards. [Two other ways](only-sites-head-answered-beside-its-promoted-copy.md) are closed, and so is [a third](a-spare-head-opened-on-a-copy-that-the-promotion-had-asked.md).

**Cause.** The promotion had reached neither ZooKeeper nor those servers.

**Proof.** Take two runs with racks A and B, each a head and a copy. In the first, A is destroyed while Tidemark is stopped. In the second, A is cut off at that moment and then promoted, by a command that reaches only A.
B, ZooKeeper, the queues and the source receive the same bytes in both, so whatever runs there does the same in both. In the first it must open B, since a cluster outlives any machine. So it opens B in the second.
The only other party that could act is the promotion. But to it the second run looks exactly like a third, in which everything but A is destroyed, and that is the disaster for which `--source-lost --replica` exists. It must go ahead there, and so it does in the second.
A lease changes nothing: B's gate is alive and renews B's. If a gate had seen the promotion and ZooKeeper then lost its data, and no head of B was reached meanwhile, no surviving byte differs from a run without the promotion, and the same argument holds.
One of the two promises would have to go, as with a quorum, which a lone surviving rack is not. A physical standby answers beside its promoted sibling in the same way.

**Checked.** The argument holds for a command that reaches only A, against leases, quorums and word left in ZooKeeper or on the source. The first case was not such a run: B's copy answered the command, which left no word there. That is fixed, and the case now stops that copy.
A command that is given one copy, and no head or file, has no address or login but that copy's, so it too reaches only A.

**How to avoid it.** Promote with `--config`, which fences every server that answers. Keep the others off, and take the site out of the file.

**Test.** `spare_head_opens_if_no_gate_has_seen_the_promotion` in [it/known-issues](../../it/known-issues), expected to fail.
