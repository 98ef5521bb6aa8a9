package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.Checker;
import tidemark.lab.generator.GeneratorSource;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.GeneratorProcess;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Wait;
import tidemark.lab.workload.Workload;
import tidemark.node.base.config.Config;
import tidemark.node.base.task.Scope;

/** A cluster under a light load, with the checker reading, and the means to swap its disks. */
final class LoadedCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int CHANNELS = 4;

  private final Scope scope = new Scope();
  final ChildProcess generator;
  final GeneratorSource source;
  final LocalCluster cluster;
  final Checker checker;

  LoadedCluster(String shape, String rollover) {
    this(ClusterShape.parse(shape), Map.of("queue.rollover", rollover));
  }

  LoadedCluster(ClusterShape shape, Map<String, String> settings) {
    try {
      Workload workload = Workload.load("bank").withRate(300).withSize(0.002);
      Database replica = scope.own(Postgres.start()).createDatabase("replica");
      GeneratorProcess process = scope.own(GeneratorProcess.start(workload));
      generator = process.process();
      source = process.source();
      LocalCluster.Builder wanted = LocalCluster.between(source.uri(), replica);
      settings.forEach(wanted::set);
      cluster =
          scope.own(
              wanted.shape(shape).channels(CHANNELS).jvmOption("-XX:TieredStopAtLevel=1").start());
      checker = scope.own(Checker.start(replica.uri(), source.oracle(), workload.readers()));
      cluster.awaitReadable(TIMEOUT);
      source.startLoad();
      awaitReplicated(100);
    } catch (RuntimeException e) {
      scope.close();
      throw e;
    }
  }

  Config config() {
    return cluster.config();
  }

  ChildProcess node(String name) {
    return cluster.node(name);
  }

  void kill(String... names) {
    List.of(names).forEach(name -> node(name).pause());
    List.of(names).forEach(name -> node(name).kill());
  }

  void start(String... names) {
    List.of(names).forEach(name -> node(name).restart());
  }

  /** Copies a node's disk while it runs, as a snapshot of a volume would. */
  void snapshot(String name) throws IOException {
    node(name).pause();
    PathUtils.copyDirectory(cluster.dataFolder(name), snapshotOf(name));
    node(name).resume();
  }

  void rollBack(String name) throws IOException {
    wipe(name);
    Files.move(snapshotOf(name), cluster.dataFolder(name));
  }

  void wipe(String name) throws IOException {
    PathUtils.deleteDirectory(cluster.dataFolder(name));
  }

  Path snapshotOf(String name) {
    return cluster.dataFolder(name + "-snapshot");
  }

  /** Waits until this many more transactions have committed and can be read on the replica. */
  void awaitReplicated(int transactions) {
    awaitCommitted(transactions);
    cluster.awaitLsn(source.end(), TIMEOUT);
  }

  /** Waits until this many more are in the queues, and no longer in the source's WAL. */
  void awaitReleased(int transactions) {
    awaitCommitted(transactions);
    var end = source.end();
    until(() -> source.released().covers(end));
  }

  private void awaitCommitted(int transactions) {
    long goal = source.counts().committed() + transactions;
    await().atMost(TIMEOUT).until(() -> source.counts().committed() >= goal);
  }

  /** Says whether the node logs a line that matches, from now on. */
  BooleanSupplier logs(String name, String regex) {
    int before = node(name).log().length();
    return () -> Pattern.compile(regex).matcher(node(name).log().substring(before)).find();
  }

  void until(BooleanSupplier condition) {
    assertThat(Wait.until(TIMEOUT, condition)).as(cluster::logTails).isTrue();
  }

  /** Stops the load, and compares every row. */
  void assertNothingLost() {
    CheckReport report = checker.finish(source.stopLoad(), TIMEOUT);
    assertThat(report.details()).as(cluster::logTails).isEmpty();
    assertThat(report.readsChecked()).isPositive();
  }

  @Override
  public void close() {
    scope.close();
  }
}
