/**
 * Decides how far the replica may apply.
 *
 * <p>The <em>gate</em> is the lowest watermark of all channels. Every transaction at or below it
 * has all its parts durably queued, so whatever one worker starts, the others can finish. A silent
 * channel holds the gate back; no channel is ever left out. The gate needs no durable state,
 * because the watermarks can be recovered from the queues.
 *
 * <p>{@link tidemark.core.gate.RecoveryPolicy} decides which copies the queues keep frames for, and
 * how the others are rebuilt.
 */
package tidemark.core.gate;
