/**
 * What apply does to Tidemark's own tables in either layout: moving the channels' positions by
 * compare-and-set ({@code ChannelTable}), staging the chunks of open transactions ({@code
 * StageTable}), and ending the sessions of earlier assignments ({@code ReplicaBackends}).
 */
package tidemark.node.role.apply.write;
