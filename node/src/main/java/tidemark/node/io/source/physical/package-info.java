/**
 * {@code decoding = "physical"}: capture also streams the source's physical WAL, decodes it with
 * {@link tidemark.core.wal.WalDecoder}, and compares each commit with the walsender's.
 *
 * <p>{@code AuditedStream} is what capture reads. Behind it, a {@code PhysicalReader} decodes on
 * its own thread. {@link tidemark.node.io.source.physical.LayoutReader} reads how the tables are
 * stored. The decisions are in {@link tidemark.core.handover}.
 */
package tidemark.node.io.source.physical;
