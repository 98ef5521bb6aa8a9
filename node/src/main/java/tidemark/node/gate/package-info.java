/**
 * The gate role: the hub between capture, the apply nodes and the replica's consistent LSN.
 *
 * <p>Marks come in from capture and go out as clearances. Reaches come in from the apply nodes and
 * prompt publishing. Nothing here is stored, and nothing waits for a timer.
 */
package tidemark.node.gate;
