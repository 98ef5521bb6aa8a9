/**
 * The capture role: threads and connections around {@link tidemark.core.capture.Capture}.
 *
 * <p>An {@code CaptureAttempt} takes the queues over and then runs a {@code SourceReader} that
 * feeds the core from the source, a {@code CaptureLoop} that decides when to cut, a link to the
 * gate, and trimming. When the source's stream breaks, the attempt ends, and the next begins again
 * at the gate. If the source has restarted meanwhile, its {@code SourceDivergenceCheck} first has
 * it prove that its log is the same.
 *
 * <p>Beside it, {@code TableResyncScheduler} copies closed tables again.
 */
package tidemark.node.role.capture;
