/**
 * Failure scenarios, run on real processes.
 *
 * <p>A {@link tidemark.lab.scenario.Scenario} has variants. Each states its {@code
 * ScenarioRequirements}, gets fresh {@code ScenarioServers} (source, replica and cluster), and runs
 * its script through a {@code ScenarioRun}, while the checker reads from outside. Faults come from
 * outside too: locks, signals, a proxy that loses packets, a file that fills the disk. The product
 * has no hook for any of them.
 *
 * <p>A script records findings of four kinds on its {@code FindingSheet}. A <em>promise</em> must
 * hold on any machine, so scripts wait for outcomes and compare LSNs, never durations. A
 * <em>proof</em> shows that the fault had an effect, since a run in which it had none has tested
 * nothing. Either fails the run. A <em>goal</em> is a speed or a size, and is reported as met or
 * missed; a time or a size that is far beyond its goal breaks a promise. A <em>figure</em> is only
 * reported.
 */
package tidemark.lab.scenario;
