/**
 * The gate: watermarks come in from capture, and go out to the apply nodes as apply limits.
 *
 * <p>Each link has a {@code GateLinkHandler}, and all share the {@code ControllerState}. The {@code
 * WatermarkTracker} keeps the lowest watermark, and the {@code ChannelAssigner} says which node
 * applies which channels. The resolved LSNs that come back go into a {@code CopyState}, which wakes
 * that copy's publisher in {@code tidemark.node.role.gate.publish}. Nothing on that path is stored,
 * or waits for a timer, so a new leader starts from nothing.
 */
package tidemark.node.role.gate.state;
