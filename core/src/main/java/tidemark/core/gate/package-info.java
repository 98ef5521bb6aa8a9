/**
 * Decides how far the replica may apply.
 *
 * <p>The <em>gate</em> is the lowest mark, so no transaction at or below it can be missing a part,
 * and whatever a worker starts, the others can finish. Silence moves nothing, and no channel is
 * ever left out. The gate keeps no state of its own: the marks follow from the queues.
 */
package tidemark.core.gate;
