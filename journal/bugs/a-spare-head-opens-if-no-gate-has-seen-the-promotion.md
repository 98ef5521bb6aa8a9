# A spare head opens after a promotion that no gate has seen

Open. Wrong answer.

**Found by.** A developer, while fixing [the same under a running gate](a-spare-head-opened-beside-the-promoted-one.md).

**How it showed.** Tidemark was stopped, and one head and its copy were promoted with `--replica`. Tidemark then started while it could reach only the other head and copy. That head answered, without the promoted database's writes.

**Cause.** The promotion had reached neither ZooKeeper nor those servers.

**What was tried.** That fix. Beyond it, all that the gate can reach is exactly as after the loss of a head and its copy, where it has to fail over. So only a promotion that refuses unless it has fenced every server could prevent this.

**How to avoid it.** Promote with `--config`, which fences every server that answers. Keep the others off, and take the site out of the file.

**Test.** `spare_head_opens_if_no_gate_has_seen_the_promotion` in [it/known-issues](../../it/known-issues), expected to fail.
