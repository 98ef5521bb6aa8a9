/**
 * Runs the real core between a simulated source, queues and replica, on one thread and one seed.
 *
 * <p>A seed draws a {@code Scenario} (the settings), a {@code History} (the source's log, with the
 * true state after every commit) and {@code Faults}. {@code CaptureNode}, {@code GateNode} and
 * {@code ApplyNode} drive the core as the real nodes do. Each {@code Promise} is checked whenever
 * the replica changes, and once the faults stop the replica must catch up.
 *
 * <p>{@code -Dsimulation.seed=N} replays one run; {@code -Dsimulation.seeds=N} sets how many the
 * suite makes. {@code journal/simulation.md} says what is modelled and what is not.
 */
package tidemark.core.simulation;
