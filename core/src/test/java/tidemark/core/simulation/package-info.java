/**
 * Runs the production core on a simulated cluster, on one thread and from one seed.
 *
 * <p>A seed draws a {@code Scenario} (the layout and settings), the {@code Workload} of the
 * source's clients, and {@code Faults}. The classes fall into four groups:
 *
 * <ul>
 *   <li><b>The world:</b> {@code World}, {@code Network}, {@code Connection}, {@code Disk}.
 *   <li><b>Servers,</b> modelled after their SQL: {@code CopyServer}, {@code HeadServer}, {@code
 *       ZooKeeper}, {@code Queue}, and the source's {@code Walsender} and true {@code History}.
 *   <li><b>Nodes,</b> which drive the core as the classes of {@code node} do: {@code ElectedNode},
 *       {@code GateNode} with its sessions, {@code CaptureAttempt}, {@code ApplyAssignment}.
 *   <li><b>Invariants:</b> each {@code Promise}. {@code Sabotage} plants a bug for each to catch.
 * </ul>
 *
 * <p>{@code -Dsimulation.seed=CLUSTER:N -Dsimulation.trace=true} replays one run and prints it;
 * {@code -Dsimulation.seeds=N} sets how many of each kind the suite makes. {@code
 * journal/simulation.md} says what is modelled and what is not.
 */
package tidemark.core.simulation;
