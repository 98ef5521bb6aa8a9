/**
 * Puts together what runs in the gate's leader, for one term. All decisions are made by {@link
 * tidemark.core.controller.Controller}, which {@code term} runs. {@code publish} and {@code
 * rebuild} carry out its actions on the servers, and {@code diagnosis} makes the status from its
 * snapshots.
 */
package tidemark.node.role.gate;
