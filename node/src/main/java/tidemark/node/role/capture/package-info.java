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
 */
package tidemark.node.role.capture;
