package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.assertStoppedAt;
import static tidemark.it.source.Sources.overtake;
import static tidemark.it.source.Sources.withoutDataDirectory;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Transfers;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;

/** A standby takes the source's place. It is followed only if its WAL continues ours. */
@StartsEarly
class SourceFailoverTest {

  @SideBySide
  @ParameterizedTest
  @CsvSource({"true, NEW_TO_OLD", "false, NEW_TO_OLD_SHARDS"})
  void aFailoverToAStandbyThatHasTheSlot(boolean listsBothHosts, Pairing pairing) {
    try (PrimaryAndStandby pair = new PrimaryAndStandby(pairing.from, Transfers.SCHEMA, "standby");
        Pairing.Running running =
            pairing.start(
                pair.address(),
                usual -> listsBothHosts ? usual.set("source", pair.uri()) : usual)) {
      Replication replication = running.replication();
      try (Transfers load = new Transfers(replication)) {
        load.awaitProgress();
        pair.awaitSlotOnStandby();

        // The primary goes on alone, and none of that may reach the replica.
        pair.standby.stop();
        eventually(
            () ->
                assertThat(replication.cluster().status().path("warnings").toString())
                    .contains("holding its WAL back for a standby"));
        pair.primary.kill();
        pair.standby.restart();
        pair.promote();
        load.awaitProgress();

        // We are now beyond the fork, on the right side of it.
        pair.standby.restart();
        load.awaitProgress();
      }
      replication.assertSame();
      replication.assertSameAfter(
          "CREATE TABLE later (k int PRIMARY KEY)", "INSERT INTO later VALUES (1)");
      if (!listsBothHosts) {
        pair.primary.restart();
        pair.port.set(pair.primary.port());
        pair.standby.restart();
        replication.assertStoppedBecause("does not descend", "former primary");
        pair.port.set(pair.standby.port());
        replication.assertSameAfter("UPDATE accounts SET pad = '' WHERE id = 1");
      }
    }
  }

  /** Without the watch on all hosts, each new connection would wait an hour for the first. */
  @SideBySide
  @Test
  void aSilentPrimaryIsLeftAsSoonAsItsStandbyIsPromoted() {
    try (PrimaryAndStandby pair = new PrimaryAndStandby(Version.NEWEST, TABLE, "standby");
        CuttableProxy way = new CuttableProxy(pair.primary::port)) {
      String uri =
          "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/%s?connect_timeout=3600"
              .formatted(way.port(), pair.standby.port(), Sources.NAME);
      try (Pairing.Running running =
          Pairing.NEW_TO_OLD.start(pair.address(), usual -> usual.set("source", uri))) {
        Replication replication = running.replication();
        replication.catchUp();
        pair.awaitSlotOnStandby();

        way.set(CuttableProxy.Cut.EVERYONE);
        pair.primary.kill();
        pair.promote();

        replication.assertSameAfter("INSERT INTO t VALUES (2)");
        assertThat(replication.run().log()).contains(way.port() + " is silent");
      }
    }
  }

  @SideBySide
  @Test
  void aTimelineThatForkedBelowOurPositionStopsIt() throws IOException {
    try (PrimaryAndStandby pair = new PrimaryAndStandby(Version.NEWEST, TABLE, "");
        Pairing.Running running = Pairing.NEW_TO_OLD_SHARDS.start(pair.address())) {
      Replication replication = running.replication();
      failOverWithoutRowTwo(pair, replication);
      assertStoppedAt(replication, "forked below the replica's position", "1", "2");

      withoutDataDirectory(replication, "HINT:");
      assertStoppedAt(replication, "forked below the replica's position", "1", "2");
    }
  }

  @SideBySide
  @Test
  void aLostReplicaIsNotFilledFromAForkedSource() {
    try (PrimaryAndStandby pair = new PrimaryAndStandby(Version.NEWEST, TABLE, "");
        Postgres replica = Postgres.start(Version.V15, Map.of());
        Replication replication =
            Replication.between(pair.address(), replica.createDatabase("replica"))) {
      failOverWithoutRowTwo(pair, replication);
      replica.stop();
      replica.wipe("replica");
      replica.restart();
      eventually(() -> assertThat(replication.run().log()).contains("has not accepted its WAL"));

      pair.primary.restart();
      pair.port.set(pair.primary.port());
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  /** The replica has a row that the new primary never got. */
  private static void failOverWithoutRowTwo(PrimaryAndStandby pair, Replication replication) {
    replication.catchUp();
    pair.awaitSlotOnStandby();
    pair.standby.stop();
    replication.assertSameAfter("INSERT INTO t VALUES (2)");
    pair.primary.kill();
    pair.standby.restart();
    pair.promote();
    overtake(replication.source());
  }

  @SideBySide
  @Test
  void aFailoverToAStandbyWithoutTheSlotStopsIt() {
    try (PrimaryAndStandby pair = new PrimaryAndStandby(Version.V15, TABLE, "");
        Replication replication = Pairing.OLD_TO_NEW.start(pair.address()).replication()) {
      replication.catchUp();
      pair.primary.stop();
      pair.port.set(pair.standby.port());
      assertStoppedAt(replication, "the source is a standby", "1");
      pair.promote();
      overtake(replication.source());
      assertStoppedAt(replication, "is gone from the source", "1");
    }
  }
}
