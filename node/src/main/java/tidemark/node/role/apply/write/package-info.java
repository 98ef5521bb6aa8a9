/**
 * What apply needs in either layout: the node's {@code ApplyResources}, moving the channels'
 * positions by compare-and-set ({@code ChannelTable}), staging the chunks of open transactions
 * ({@code StageTable}), and ending the sessions of earlier assignments ({@code ReplicaBackends}).
 */
package tidemark.node.role.apply.write;
