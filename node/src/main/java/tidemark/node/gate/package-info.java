/**
 * The gate role: the hub between capture, the apply nodes and the replicas' consistent LSNs.
 *
 * <p>Marks come in from capture ({@code Intake}) and go out as clearances. Reaches come in from the
 * apply nodes, and prompt a {@code CopyKeeper} to publish on that copy. Where a site has heads, its
 * {@code HeadKeeper} then publishes the lowest of the copies that the head reads from. Nothing here
 * is stored, and nothing on that path waits for a timer.
 */
package tidemark.node.gate;
