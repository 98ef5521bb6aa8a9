/**
 * The capture role: threads and connections around {@link tidemark.core.capture.Capture}.
 *
 * <p>A {@code CaptureAttempt} takes over the queues. It then runs a {@code SourceReader} that feeds
 * the core from the source, a {@code CaptureLoop} that decides when to flush frames, a link to the
 * gate, and the trimming of the queues. When the source's stream breaks, the attempt ends, and the
 * next one starts reading at the gate. If the source has restarted meanwhile, {@code
 * SourceDivergenceCheck} first verifies that its WAL continues the WAL that was read before.
 *
 * <p>Alongside, {@code TableResyncScheduler} resyncs closed tables.
 *
 * <p>The heir ({@code WarmSpare}) decodes a moment behind the leader, and its decoder goes on from
 * there after a takeover. Each queue's last frame has a tally of the large transactions that are
 * open on it, so their chunks are not sent again ({@code SentChunks}).
 */
package tidemark.node.role.capture;
