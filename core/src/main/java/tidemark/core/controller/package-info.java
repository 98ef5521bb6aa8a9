/**
 * Everything that the gate's leader decides, as one state machine: the {@link
 * tidemark.core.controller.Controller} takes an {@link tidemark.core.controller.Event} and the
 * time, and returns {@link tidemark.core.controller.Action}s. The node and the simulation run the
 * same code.
 *
 * <table>
 *   <caption>Who decides what</caption>
 *   <tr><td>How far the workers may apply <td>{@code WatermarkTracker}, {@code SiteState.applyLimit}, {@code OperatorPause}
 *   <tr><td>Which node applies which channels <td>{@code ChannelAssigner}, {@code ApplyNodeRoster}
 *   <tr><td>How far a site of real tables may commit <td>{@code CommitLimit}
 *   <tr><td>What a copy publishes <td>{@code CopyPublisher}
 *   <tr><td>Which head is active, and what it publishes <td>{@code HeadPublisher}, {@code ActiveHead}, {@code SpareHeads}
 *   <tr><td>Which copy a head reads <td>{@code CopyChooser}, {@code CopyHealthProbe}
 *   <tr><td>When a restarted server may answer <td>{@code RecoveryTarget}, {@code LeadershipChecks}
 *   <tr><td>Which frames and WAL are still needed <td>{@code ClusterState.retention}, {@code ProgressWatchdog}
 *   <tr><td>When and how a copy is rebuilt <td>{@code CopyBuilder}, with {@link tidemark.core.gate.RecoveryPolicy}
 * </table>
 *
 * <p>A controller lasts for one term of the leader and starts from nothing. What it needs is either
 * stored on the servers, or reported again by capture and the apply nodes.
 *
 * <p>Each connection to a server is given one action at a time, and answers it with one event. The
 * controller decides on the next action when that answer arrives, from what it knows by then. So no
 * work queues up behind a slow server, and a slow server delays no other.
 */
package tidemark.core.controller;
