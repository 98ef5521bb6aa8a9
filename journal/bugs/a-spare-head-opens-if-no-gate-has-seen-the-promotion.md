# A spare head opens after a promotion that no gate has seen

Open. Wrong answer.

**Found by.** A developer, while fixing [the same under a running gate](a-spare-head-opened-beside-the-promoted-one.md).

**How it showed.** Tidemark was stopped, and one head and its copy were promoted with `--replica`. Tidemark then started while it could reach only the other head and copy. That head answered, without the promoted database's writes.
A tester found two more ways. A gate had seen the promotion, but then ZooKeeper's data was lost while the promoted pair was away; only that tester's script showed it.
And if the only site's spare copy is promoted, the nodes end before they close its head. A sole head then goes on answering.

**Cause.** The promotion had reached neither ZooKeeper nor those servers. Only ZooKeeper has the record of it, and with one site none is made.

**What was tried.** That fix. In the first case, all that the gate can reach is exactly as after the loss of a head and its copy, where it has to fail over. So only a promotion that refuses unless it has fenced every server could prevent this. For the other two nothing was built: the record could be kept on the closed heads too, and a node could close them before it ends.

**How to avoid it.** Promote with `--config`, which fences every server that answers. Keep the others off, and take the site out of the file.

**Test.** `spare_head_opens_if_no_gate_has_seen_the_promotion` and `only_sites_head_answers_beside_its_promoted_copy` in [it/known-issues](../../it/known-issues), expected to fail.
