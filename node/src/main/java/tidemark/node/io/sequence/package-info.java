/**
 * Reads the source's sequences, which logical decoding does not carry, and keeps a recent reading
 * on every copy for a promotion.
 */
package tidemark.node.io.sequence;
