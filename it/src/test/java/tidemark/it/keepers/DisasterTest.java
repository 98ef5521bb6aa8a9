package tidemark.it.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.it.fixture.SideBySide;
import tidemark.it.security.TlsServer;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.node.base.config.Layout;

/**
 * Random disasters under load, with DDL, batches and prepared transactions. For more of them:
 * {@code -Ddisasters=200 -Ddisasters.seed=1000}.
 */
@StartsEarly
class DisasterTest {
  private static final ClusterShape ALIKE =
      ClusterShape.parse("3xcoordination+queue+capture+gate+apply");

  /** What happens to one queue node shortly before. */
  private enum NodeFault {
    NONE,
    LOST,
    FROZEN,
    RESTARTED,
    /** It loses its power, and starts again. */
    POWER_CUT,
    EMPTIED
  }

  /** What happens with the source. */
  private enum Disaster {
    SOURCE,
    /** The source is killed a little after capture. */
    CAPTURE_FIRST,
    /** Every machine loses its power, and the promotion has to run the nodes. */
    BLACKOUT,
    /** The same a little after capture has been killed, so that only keepers have much. */
    BLACKOUT_AFTER_CAPTURE,
    /** The source goes on until the promotion has ended. */
    NONE
  }

  /** {@code tls} is whether the source admits nobody without it. */
  private record Source(Version version, boolean tls) {
    static final Source USUAL = new Source(Version.DEFAULT, false);
  }

  private record Round(
      long seed,
      ClusterShape shape,
      Layout layout,
      Source source,
      NodeFault fault,
      Disaster disaster) {
    static Round drawn(long seed) {
      SplittableRandom random = new SplittableRandom(seed);
      ClusterShape shape =
          any(
              random,
              ClusterShape.RUN,
              ClusterShape.RUN,
              Kept.ONE_KEEPER,
              ALIKE,
              ALIKE,
              Kept.THREE_KEEPERS);
      return new Round(
          seed,
          shape,
          random.nextInt(5) == 0 ? Layout.VERSIONS : Layout.TABLES,
          new Source(
              any(random, Version.V15, Version.V16, Version.V17, Version.V18),
              random.nextInt(6) == 0),
          shape.nodes().size() < 3
              ? any(random, NodeFault.NONE, NodeFault.NONE, NodeFault.POWER_CUT)
              : any(random, NodeFault.values()),
          random.nextInt(3) == 0
              ? any(random, Disaster.BLACKOUT, Disaster.BLACKOUT_AFTER_CAPTURE)
              : any(random, Disaster.values()));
    }

    @SafeVarargs
    private static <T> T any(SplittableRandom random, T... choices) {
      return choices[random.nextInt(choices.length)];
    }

    @Override
    public String toString() {
      return "seed %d, %d nodes, %s, source %s%s, node %s, disaster %s"
          .formatted(
              seed,
              shape.nodes().size(),
              layout,
              source.version(),
              source.tls() ? " by TLS" : "",
              fault,
              disaster);
    }
  }

  static Stream<Round> rounds() {
    if (System.getProperty("disasters") == null) {
      return Stream.of(
          new Round(
              1,
              ClusterShape.RUN,
              Layout.VERSIONS,
              new Source(Version.OLDEST, true),
              NodeFault.NONE,
              Disaster.NONE),
          new Round(2, ALIKE, Layout.TABLES, Source.USUAL, NodeFault.LOST, Disaster.BLACKOUT));
    }
    assertThat(Power.LOSES_WRITES).as("there can be disks that lose their power").isTrue();
    long first = Long.getLong("disasters.seed", 1);
    return LongStream.range(first, first + Long.getLong("disasters")).mapToObj(Round::drawn);
  }

  @SideBySide
  @ParameterizedTest
  @MethodSource("rounds")
  void noCommitThatHasReturnedIsMissing(Round round) throws Exception {
    assertThat(missingAfter(round, true)).as("%s", round).isEmpty();
  }

  @SideBySide
  @Test
  void withoutKeepersSomeAre() throws Exception {
    Round round =
        new Round(
            3,
            Kept.ONE_KEEPER,
            Layout.VERSIONS,
            Source.USUAL,
            NodeFault.NONE,
            Disaster.CAPTURE_FIRST);

    assertThat(missingAfter(round, false)).isNotEmpty();
  }

  private static Set<Long> missingAfter(Round round, boolean keepsWal) throws Exception {
    System.out.printf("%s: begins%n", round);
    Random random = new Random(round.seed());
    Postgres source = Kept.startSource(round.source().version());
    source.createDatabase("ledger").execute(RecordedLoad.SCHEMA);
    try (TlsServer unused = round.source().tls() ? withTls(source) : null;
        Power power = new Power();
        Kept kept =
            Kept.start(
                source,
                power.supply(Kept.startReplica(round.layout())),
                round.layout(),
                it ->
                    power.supply(it, round.shape()).set("keep-wal", Boolean.toString(keepsWal)))) {
      kept.readable();
      if (keepsWal) {
        kept.protect();
      }
      try (RecordedLoad load = new RecordedLoad(kept.source(), round.seed())) {
        load.awaitTransfers(200 + random.nextInt(1000));
        List<ChildProcess> queues = kept.cluster().nodesWith("queue");
        strike(round.fault(), queues.get(random.nextInt(queues.size())), kept, power);
        load.awaitTransfers(random.nextInt(300));
        load.hurry();
        load.awaitTransfers(random.nextInt(60));
        strike(round.disaster(), kept, load, power);

        String promoted = kept.promote(0);

        assertThat(Kept.claimsAll(promoted)).isEqualTo(keepsWal);
        kept.sourceServer().kill();
        Set<Long> missing = load.missingIn(kept.replica());
        System.out.printf(
            "%s: %d transfers, %d missing%n", round, load.transfers(), missing.size());
        return missing;
      }
    }
  }

  private static TlsServer withTls(Postgres source) throws Exception {
    TlsServer server = TlsServer.of(source);
    server.turnOn("hostssl all,replication all 127.0.0.1/32 trust", Map.of());
    return server;
  }

  private static void strike(NodeFault fault, ChildProcess node, Kept kept, Power power) {
    switch (fault) {
      case NONE -> {}
      case FROZEN -> node.pause();
      case RESTARTED -> node.restart();
      case POWER_CUT -> {
        power.cut(List.of(node));
        node.restart();
      }
      case LOST, EMPTIED -> {
        node.kill();
        new Disk(kept.cluster().dataFolder(node.name())).erase();
        if (fault == NodeFault.EMPTIED) {
          node.restart();
        }
      }
    }
  }

  private static void strike(Disaster disaster, Kept kept, RecordedLoad load, Power power) {
    if (disaster == Disaster.CAPTURE_FIRST || disaster == Disaster.BLACKOUT_AFTER_CAPTURE) {
      List<ChildProcess> captures = kept.cluster().nodesWith("capture");
      if (Collections.disjoint(captures, kept.cluster().nodesWith("queue"))) {
        captures.forEach(ChildProcess::kill);
        load.hurry();
        load.awaitTransfers(300);
      } else if (disaster == Disaster.CAPTURE_FIRST) {
        captures.forEach(ChildProcess::kill);
      }
    }
    if (disaster == Disaster.BLACKOUT || disaster == Disaster.BLACKOUT_AFTER_CAPTURE) {
      // The keepers first, amid their writes. What they have just confirmed still reaches clients.
      power.cut(kept.cluster().nodes());
      power.cut(kept.replicaServer());
      kept.replicaServer().restart();
    }
    if (disaster != Disaster.NONE) {
      kept.sourceServer().kill();
    }
  }
}
