/** Compares the decoder of the physical WAL with {@code pgoutput}, on real servers. */
package tidemark.it.wal;
