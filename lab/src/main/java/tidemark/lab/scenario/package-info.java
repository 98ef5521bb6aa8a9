/**
 * The failures that bite, brought about on real processes.
 *
 * <p>A {@link tidemark.lab.scenario.Scenario} has variants. Each says what it {@code
 * ScenarioRequirements}, gets a fresh {@code ScenarioServers} (source, replica and cluster), and
 * acts out its script through a {@code ScenarioRun}, while the outside checker reads. Faults come
 * from outside: locks, signals, a proxy that loses packets, a ballast file. The product has no hook
 * for any of them.
 *
 * <p>A script writes findings of four kinds on its {@code FindingSheet}. A <em>promise</em> must
 * hold on any machine, so scripts wait for outcomes and compare LSNs, never durations. A
 * <em>proof</em> shows that the fault did bite, since a run in which it did not has tested nothing.
 * Either fails the run. A <em>goal</em> is a speed or a size, and is reported as met or missed. A
 * <em>figure</em> is only reported.
 */
package tidemark.lab.scenario;
