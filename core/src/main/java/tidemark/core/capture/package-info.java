/**
 * Splits the source's transactions into parts, and packs those into frames for the channels'
 * queues.
 *
 * <p>{@link tidemark.core.capture.Capture} is the entry point. It passes each event to the {@code
 * ChangeSplitter}, which collects a {@code Transaction}. At commit, each channel's {@code
 * FrameSender} gets its part. From time to time the caller asks for a flush ({@code cut}), and the
 * senders turn what they hold into frames. A frame moves the {@link
 * tidemark.core.capture.ChannelWatermarks} only once the queue has acknowledged it.
 *
 * <p>After a crash the WAL is read again from the gate. A channel whose queue was further ahead
 * skips the parts that it already has, so each part is queued exactly once.
 */
package tidemark.core.capture;
