/**
 * Lets a site answer readers again after a restart, when it is cut off from the gate and from
 * ZooKeeper.
 *
 * <p>A server that has restarted may have an old disk, so something that has not restarted must
 * vouch for it (rule 7 in ARCHITECTURE.md). For a head, that is the copies of a shard ({@code
 * HeadReopener}). For a single server, it is the site's apply nodes ({@code ServerReopener}). Both
 * run in the apply nodes that name the site in the cluster file.
 */
package tidemark.node.role.reopen;
