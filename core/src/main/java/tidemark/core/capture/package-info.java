/**
 * Splits the source's transactions into parts and frames them for the channels' queues.
 *
 * <p>{@link tidemark.core.capture.Capture} is the way in. It feeds each event to the {@code
 * ChangeSplitter}, which gathers a {@code Transaction} and at its commit gives each channel's
 * {@code FrameSender} a part. From time to time the caller asks for a <em>cut</em>, and the senders
 * turn what they have into frames. Only when the queue acknowledges a frame does it count in the
 * {@link tidemark.core.capture.ChannelWatermarks}.
 *
 * <p>After a crash the log is read again from the gate. A channel whose queue was further on skips
 * the parts it has, so each part is queued once.
 */
package tidemark.core.capture;
