/**
 * The gate: marks come in from capture, and go out to the apply nodes as clearances.
 *
 * <p>Each link is an {@code GateLinkHandler}, and all meet in the {@code ControllerState}. The
 * {@code WatermarkTracker} keeps the lowest mark, and the {@code ChannelAssigner} says which node
 * applies which channels. The reaches that come back go into a {@code CopyState}, which wakes that
 * copy's keeper in {@code tidemark.node.role.gate.publish}. Nothing on that path is stored, or
 * waits for a timer, so a new leader starts from nothing.
 */
package tidemark.node.role.gate.state;
