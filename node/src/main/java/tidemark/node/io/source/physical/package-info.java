/**
 * {@code decoding = "physical"}: capture streams the source's physical WAL and decodes it with
 * {@link tidemark.core.wal.WalDecoder}, and the walsender remains the fallback.
 *
 * <p>{@code SwitchingStream} is what capture reads. Behind it, a {@code PhysicalReader} decodes on
 * its own thread, and a {@code SlotAdvancer} moves the logical slot and has samples audited. {@link
 * tidemark.node.io.source.physical.CatalogReader} reads the catalogs once, and {@link
 * tidemark.node.io.source.physical.StoredCatalogs} keeps them for a restart. The decisions are in
 * {@link tidemark.core.handover}.
 */
package tidemark.node.io.source.physical;
