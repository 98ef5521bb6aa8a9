/**
 * Upgrades in place what an older release has stored.
 *
 * <p>Each store records its own format and is upgraded by itself, so one that is away holds up no
 * other. Whatever meets an older format treats that store as away, and wakes the threads of {@code
 * Upgrade}. Those first make sure that this release would accept the set-up, because the older one
 * refuses whatever they have touched.
 *
 * <table>
 *   <caption>The stores</caption>
 *   <tr><td>A copy or a head<td>{@code ServerUpgrade}
 *   <tr><td>ZooKeeper<td>{@code StateUpgrade}
 *   <tr><td>The source<td>{@code io.source.objects.SourceUpgrade}, when capture connects
 *   <tr><td>A data directory<td>{@code role.DataDir}, once ZooKeeper is upgraded
 *   <tr><td>Frames, and reports in the source's WAL<td>Never: they are read as they are
 * </table>
 */
package tidemark.node.bootstrap.upgrade;
