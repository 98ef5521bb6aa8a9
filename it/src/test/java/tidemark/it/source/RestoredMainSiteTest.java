package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.OURS;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.createSource;
import static tidemark.it.source.Sources.overtake;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.capture.Admissions;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;
import tidemark.node.Json;

/** The source and the first replica go back together, so neither tells of the restore. */
class RestoredMainSiteTest {
  private static final String LOST = "holds WAL that the source has lost";
  private static final String ATTEMPT = " FROM pg_class WHERE relname = 'attempt'";
  private static final String MAY_BE_LOST = "may hold WAL that the source has lost";

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSecondSiteKeepsWhatOnlyItHas(boolean directoryIsEmpty) {
    try (TwoSites sites = new TwoSites()) {
      sites.goAheadOfAnImage();
      sites.restoreMainSite();
      if (directoryIsEmpty) {
        sites.directory().erase();
      }
      overtake(sites.source);
      sites.replication.run().restart();

      sites.replication.assertStoppedBecause("has lost WAL that Tidemark had already read");
      sites.assertLeftAlone("capture has not accepted the source's WAL");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondSiteThatWasAwayKeepsItUntilTheOperatorAsks(boolean directoryIsLostMeanwhile) {
    try (TwoSites sites = new TwoSites()) {
      sites.goAheadOfAnImage();
      sites.restoreMainSite();
      sites.farServer.stop();
      sites.directory().erase();
      overtake(sites.source);
      sites.replication.run().restart();
      sites.replication.assertSame();
      if (directoryIsLostMeanwhile) {
        sites.awaitDuplicate();
        sites.replication.run().kill();
        sites.directory().erase();
        sites.replication.run().restart();
        sites.replication.assertSame();
      }
      sites.farServer.restart();

      sites.assertLeftAlone(LOST);
      sites.replication.assertSameAfter("INSERT INTO t VALUES (5)");
      assertThat(
              Lsn.parse(
                  sites.replication.cluster().status().at("/copies/1/consistent_lsn").asText()))
          .isLessThanOrEqualTo(
              new Lsn(
                  Long.parseLong(
                      sites.far.value(
                          "SELECT greatest(lsn, durable_lsn) FROM tidemark.consistent"))));
      String released =
          "SELECT confirmed_flush_lsn >= '%s' %s".formatted(sites.replication.sourceLsn(), OURS);
      eventually(() -> assertThat(sites.source.value(released)).isEqualTo("t"));
      finish(sites.replication.cluster().command("resync", "--all", "--yes"), 0);
      sites.awaitOnSecondSite("1", "5", "404");
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theSecondSiteKeepsItThoughTheRestoreIsForgotten(
      boolean itsAttemptIsInTheImage, boolean sourceHasRecords) {
    try (TwoSites sites = new TwoSites()) {
      sites.goAheadOfAnImage();
      sites.restoreMainSite();
      if (itsAttemptIsInTheImage) {
        // As if the image were a snapshot of running servers, and one attempt had gone on.
        sites.changeCursors("attempt = %s WHERE attempt > 0".formatted(sites.notedAttempt()));
      }
      whileStopped(Disk::keepImage, sites.server);
      sites.farServer.stop();
      sites.directory().erase();
      overtake(sites.source);
      sites.replication.run().restart();
      sites.replication.assertSame();
      sites.replication.run().kill();
      sites.directory().erase();
      whileStopped(Disk::restoreImage, sites.server);
      if (!sourceHasRecords) {
        forgetRecords(sites.source);
      }
      sites.replication.run().restart();
      sites.replication.assertSameAfter("INSERT INTO t VALUES (5)");
      sites.farServer.restart();

      sites.assertLeftAlone(sourceHasRecords ? LOST : MAY_BE_LOST);
      finish(sites.replication.cluster().command("resync", "--all", "--yes"), 0);
      sites.awaitOnSecondSite("1", "5", "404");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondSiteThatMissedACaptureOutlastsTheNodeAndTheFirstCopy(boolean sourceRestarts) {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      sites.awaitOnSecondSite("1", "2");
      replication.run().kill();
      sites.farServer.stop();
      if (sourceRestarts) {
        whileStopped(disk -> {}, sites.sourceServer);
      }
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
      replication.run().kill();
      sites.directory().erase();
      sites
          .server
          .database("postgres")
          .execute("DROP DATABASE replica WITH (FORCE)", "CREATE DATABASE replica");
      sites.farServer.restart();
      sites.forgetLog();
      replication.run().restart();

      eventually(() -> assertThat(sites.log()).containsPattern(MAY_BE_LOST + "|building copy"));
      assertThat(sites.log()).doesNotContain(MAY_BE_LOST);
      sites.awaitOnSecondSite("1", "2", "3");
    }
  }

  /** A copy that is away is judged by those limits, so they must not cover the new timeline. */
  @SideBySide
  @Test
  void anAdmissionThatIsCutShortDoesNotRaiseTheLimitsOfTheNext() throws IOException, SQLException {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication =
            Replication.between(createSource(sourceServer, TABLE), server.createDatabase("copy"))) {
      Database source = replication.source();
      replication.catchUp();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      replication.run().kill();
      source.execute("ALTER SYSTEM SET restore_command = 'false'");
      sourceServer.stop();
      Files.createFile(sourceServer.dataFolder().resolve("recovery.signal"));
      sourceServer.restart();
      eventually(() -> assertThat(source.value("SELECT pg_is_in_recovery()")).isEqualTo("f"));
      Lsn forked = Lsn.parse(source.value("SELECT pg_current_wal_insert_lsn()"));
      overtake(source);

      String note = source.value("SELECT oid::regclass" + ATTEMPT);
      String waiting = "SELECT FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted";
      try (OpenTransaction unused =
          OpenTransaction.on(source, "BEGIN; ALTER SEQUENCE %s CACHE 1".formatted(note))) {
        replication.run().restart();
        eventually(() -> assertThat(source.rows(waiting.formatted(note))).isNotEmpty());
        replication.run().kill();
      }
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (3)");

      String records =
          "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'anchor'";
      assertThat(Json.read(source.value(records), Admissions.class).list())
          .filteredOn(it -> it.kind() == Admissions.Kind.RESTARTED)
          .extracting(it -> it.limits().commits())
          .anyMatch(forked::covers);
    }
  }

  /** Its cursors are made to look as if the node's clock had been set back by a day since. */
  @SideBySide
  @Test
  void theSecondSiteKeepsItThoughTheClockWasSetBack() {
    try (TwoSites sites = new TwoSites()) {
      sites.goAheadOfAnImage();
      sites.restoreMainSite();
      sites.changeCursors("attempt = attempt + 86400000 WHERE attempt > 0");
      sites.returnAfterTheSourceIsAccepted();

      sites.assertLeftAlone(MAY_BE_LOST);
      finish(sites.replication.cluster().command("resync", "--all", "--yes"), 0);
      sites.awaitOnSecondSite("1", "404");
    }
  }

  @SideBySide
  @Test
  void aSecondSiteThatHasTakenNoFrameSinceItWasBuiltKeepsIt() {
    try (TwoSites sites = new TwoSites()) {
      sites.goAheadOfAnImage();
      sites.restoreMainSite();
      sites.changeCursors("attempt = 0");
      sites.returnAfterTheSourceIsAccepted();

      sites.assertLeftAlone(LOST);
    }
  }

  /** The second site is made to look as if a lost history had filled it, and never fed it. */
  @SideBySide
  @Test
  void noCopyIsBuiltFromAKeptOne() {
    try (TwoSites sites = new TwoSites()) {
      sites.replication.assertSameAfter("INSERT INTO t VALUES (2)");
      sites.awaitOnSecondSite("1", "2");
      sites.replication.run().kill();
      sites.changeCursors("attempt = 0; UPDATE tidemark_data.admissions SET filled_by = 1");
      sites
          .server
          .database("postgres")
          .execute("DROP DATABASE replica WITH (FORCE)", "CREATE DATABASE replica");
      sites.replication.run().restart();

      String refused = "building replica: copy other " + LOST;
      eventually(() -> assertThat(sites.log()).containsPattern(refused + "|building copy"));
      assertThat(sites.log()).doesNotContain("building copy");
    }
  }

  @SideBySide
  @Test
  void aResyncWhoseRequestIsDroppedIsNotDone() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication =
            Replication.between(createSource(sourceServer, TABLE), server.createDatabase("copy"))) {
      replication.catchUp();
      whileStopped(Disk::keepImage, server);
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      replication.run().pause();
      whileStopped(Disk::restoreImage, server);

      ChildProcess resync = replication.cluster().command("resync", "--all", "--yes");
      eventually(() -> assertThat(resync.log()).contains("Requested a resync"));
      server.stop();
      server.restart();
      replication.run().resume();

      assertThat(finish(resync, 1)).contains("has been dropped");
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
    }
  }

  /** The source's note is made to look as if the node's clock had been set back by a day since. */
  @SideBySide
  @Test
  void replicationGoesOnAfterALostDirectoryThoughTheClockWasSetBack() {
    try (TwoSites sites = new TwoSites()) {
      sites.replication.run().kill();
      sites.directory().erase();
      long ahead = sites.notedAttempt() + 86400000;
      sites.source.execute("SELECT setval(oid, %d)".formatted(ahead) + ATTEMPT);
      sites.changeCursors("attempt = " + ahead);
      sites.replication.run().restart();
      sites.replication.assertSameAfter("INSERT INTO t VALUES (2)");

      sites.awaitOnSecondSite("1", "2");
      assertThat(sites.notedAttempt()).isGreaterThan(ahead);
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResyncThatComesBackWithABackupIsNotRepeated(boolean hasNoWitness) throws SQLException {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      try (OpenTransaction unused =
          OpenTransaction.on(sites.source, "BEGIN; SELECT pg_current_xact_id()")) {
        finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
        eventually(() -> assertThat(sites.log()).contains("creating a replication slot"));
        replication.run().kill();
        whileStopped(Disk::keepImage, sites.server);
      }
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (7)");
      sites.awaitOnSecondSite("1", "7");
      replication.assertSameAfter("DELETE FROM t WHERE k = 7");
      replication.run().kill();
      sites.directory().keepImage();
      whileStopped(Disk::keepImage, sites.sourceServer);
      replication.run().restart();
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      sites.awaitOnSecondSite("1", "2");
      sites.restoreMainSite();

      if (hasNoWitness) {
        sites.returnAfterTheSourceIsAccepted();
        sites.assertLeftAlone(MAY_BE_LOST);
      } else {
        overtake(sites.source);
        replication.run().restart();
        String dropped = "a resync that has been done already";
        eventually(() -> assertThat(sites.log()).containsPattern(dropped + "|discarding slot"));
        assertThat(sites.log()).contains(dropped);
        replication.assertStoppedBecause("has lost WAL that Tidemark had already read");
        assertThat(sites.log()).doesNotContain("discarding slot");
        assertThat(sites.far.rows("SELECT k FROM " + Copies.currentTable(sites.far, "t")))
            .containsExactlyInAnyOrder("1", "2");
      }
    }
  }

  @SideBySide
  @Test
  void theSecondSiteKeepsItThoughTheDirectoryIsLostDuringTidemarksOwnResync() throws SQLException {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      replication.run().kill();
      whileStopped(Disk::keepImage, sites.server);
      replication.run().restart();
      awaitRelease(replication);
      replication.run().kill();
      whileStopped(Disk::keepImage, sites.sourceServer);
      sites.directory().keepImage();
      replication.run().restart();
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      sites.awaitOnSecondSite("1", "2");
      sites.restoreMainSite();
      // As if the images were snapshots of running servers, and one attempt had gone on.
      String list = "SELECT list FROM tidemark_data.admissions";
      long listed = Json.read(replication.replica().value(list), Admissions.class).lastAccepted();
      sites.changeCursors("attempt = %s WHERE attempt > 0".formatted(listed));
      sites.source.execute("SELECT setval(oid, %d)".formatted(listed) + ATTEMPT);
      sites.farServer.stop();
      sites.directory().erase();
      overtake(sites.source);
      try (OpenTransaction unused =
          OpenTransaction.on(sites.source, "BEGIN; SELECT pg_current_xact_id()")) {
        replication.run().restart();
        sites.awaitSlotCreation();
        replication.run().kill();
      }
      sites.directory().erase();
      replication.run().restart();
      replication.assertSame();
      sites.farServer.restart();

      sites.assertLeftAlone(LOST);
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void anOldReplicaWithoutADirectoryWaitsOnlyIfTheSourceHasRestarted(
      boolean hasRestarted, boolean sourceHasRecords) {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication =
            Replication.between(createSource(sourceServer, TABLE), server.createDatabase("copy"))) {
      replication.catchUp();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      String accepted = "SELECT FROM tidemark_data.admissions WHERE list LIKE '%CONTINUED%'";
      eventually(() -> assertThat(replication.replica().rows(accepted)).hasSize(1));
      replication.run().kill();
      whileStopped(Disk::keepImage, server);
      if (hasRestarted) {
        sourceServer.stop();
        sourceServer.restart();
      }
      replication.run().restart();
      awaitRelease(replication);
      replication.run().kill();
      new Disk(replication.cluster().dataFolder("run")).erase();
      whileStopped(Disk::restoreImage, server);
      if (!sourceHasRecords) {
        forgetRecords(replication.source());
      }
      replication.run().restart();

      boolean waits = hasRestarted && !sourceHasRecords;
      String goesOn = "so all tables are copied again";
      eventually(
          () -> assertThat(replication.run().log()).containsPattern(MAY_BE_LOST + "|" + goesOn));
      assertThat(replication.run().log()).contains(waits ? MAY_BE_LOST : goesOn);
      if (waits) {
        finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      }
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResyncGivesUpNothingThatTheSourceLosesLater(boolean isRestored) throws SQLException {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      sites.goAheadOfAnImage();
      try (OpenTransaction unused =
          OpenTransaction.on(sites.source, "BEGIN; SELECT pg_current_xact_id()")) {
        finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
        sites.awaitSlotCreation();
        replication.run().kill();
      }
      whileStopped(isRestored ? Disk::restoreImage : disk -> {}, sites.sourceServer);
      overtake(sites.source);
      sites.forgetLog();
      replication.run().restart();
      replication.assertSame();

      if (isRestored) {
        sites.assertLeftAlone(LOST);
        finish(replication.cluster().command("resync", "--all", "--yes"), 0);
        sites.awaitOnSecondSite("1", "404");
      } else {
        sites.awaitOnSecondSite("1", "2", "404");
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhatItLosesBetweenTheCommandAndTheResync(boolean seemsTheSameRun) {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      sites.goAheadOfAnImage();
      replication.run().kill();
      finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
      whileStopped(Disk::restoreImage, sites.sourceServer);
      if (seemsTheSameRun) {
        String run =
            sites.source.value("SELECT (pg_postmaster_start_time() AT TIME ZONE 'UTC') || '+00'");
        replication
            .replica()
            .execute(
                "SET tidemark.own_session = on; UPDATE tidemark_data.full_resync SET source_run = '%s'"
                    .formatted(run));
      }
      overtake(sites.source);
      replication.run().restart();
      replication.assertSame();

      sites.assertLeftAlone(LOST);
    }
  }

  @SideBySide
  @Test
  void aResyncIsRefusedWhileTheLastRunHasASiteThatTheFileLacks() throws IOException {
    try (TwoSites sites = new TwoSites();
        Scratch scratch = Scratch.create("removed")) {
      sites.replication.run().kill();
      Path file = sites.replication.cluster().configFile().resolveSibling("without.toml");
      String both = Files.readString(sites.replication.cluster().configFile());
      Files.writeString(file, both.replaceAll("\\[sites\\.other\\][^\\[]*", ""));
      List<String> command =
          List.of(
              "resync",
              "--all",
              "--yes",
              "--no-wait",
              "--config=" + file,
              "--data-dir=" + sites.directory().folder());

      assertThat(finish(Commands.start(scratch, "resync", command), 2))
          .contains("which the file no longer names");
    }
  }

  /** Nothing but the second site's cursors tells that the queues were written twice. */
  @SideBySide
  @Test
  void aSecondSiteThatReturnsToRestoredQueuesKeepsIt() {
    try (TwoSites sites = new TwoSites()) {
      sites.goAheadOfAnImage();
      sites.restoreMainSite();
      sites.farServer.stop();
      overtake(sites.source);
      sites.replication.run().restart();
      sites.replication.assertSame();
      sites.farServer.restart();

      sites.assertLeftAlone("so the copy is left as it is", LOST);
    }
  }

  /**
   * The second site is made to look as if one attempt had read both histories, as after a restore
   * with the node's memory, and as if the queues had given it up. No time is missing in between.
   */
  @SideBySide
  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void aSecondSiteIsEmptiedOnlyIfItsReceiptHasWhatItPublished(
      boolean isRestored, boolean onlyTheSourceKeepsIt) {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      sites.goAheadOfAnImage();
      if (isRestored) {
        sites.restoreMainSite();
      } else {
        replication.run().kill();
      }
      sites.farServer.stop();
      overtake(sites.source);
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (5)");
      sites.awaitReceipt();
      replication.run().kill();
      sites.farServer.restart();
      sites.changeCursors(
          "attempt = %s; UPDATE tidemark_data.setup SET queues = 0"
              .formatted(sites.notedAttempt()));
      sites.farServer.stop();
      if (onlyTheSourceKeepsIt) {
        sites.directory().erase();
        replication
            .replica()
            .execute(
                "SET tidemark.own_session = on; UPDATE tidemark_data.admissions SET list = NULL");
      }
      sites.forgetLog();
      Sources.restartAndAwait(replication, "following the source's WAL");
      sites.farServer.restart();

      if (isRestored) {
        sites.assertLeftAlone("is not among the commits which followed");
        finish(replication.cluster().command("resync", "--all", "--yes"), 0);
        sites.awaitOnSecondSite("1", "5", "404");
      } else {
        sites.awaitOnSecondSite("1", "2", "5", "404");
      }
    }
  }

  /** It has published commits that nothing had recorded yet, and no operator is needed. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondSiteThatDiesWithTheNodeUnderLoadIsRebuilt(boolean directoryIsLost)
      throws SQLException {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      try (SteadyWriter writer =
          new SteadyWriter(sites.source, Duration.ZERO, random -> "UPDATE t SET k = k")) {
        writer.awaitWrites(2000);
        replication.run().kill();
        sites.farServer.stop();
      }
      if (directoryIsLost) {
        sites.directory().erase();
      }
      sites.forgetLog();
      replication.run().restart();
      sites.awaitReceipt();
      replication.run().kill();
      sites.farServer.restart();
      sites.far.execute("SET tidemark.own_session = on; UPDATE tidemark_data.setup SET queues = 0");
      sites.forgetLog();
      replication.run().restart();

      eventually(() -> assertThat(sites.log()).containsPattern(MAY_BE_LOST + "|building copy"));
      assertThat(sites.log()).doesNotContain(MAY_BE_LOST);
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      sites.awaitOnSecondSite("1", "2");
    }
  }

  /** Capture cannot check it without a source, so its wait for that has to end. */
  @SideBySide
  @Test
  void aSecondSiteThatReturnsWaitsForCaptureButNotForTheSource() {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      sites.farServer.stop();
      sites.awaitReceipt();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      replication.run().kill();
      sites.sourceServer.stop();
      sites.farServer.restart();
      sites.forgetLog();
      replication.run().restart();

      eventually(
          () ->
              assertThat(sites.far.rows("SELECT k FROM " + Copies.currentTable(sites.far, "t")))
                  .containsExactlyInAnyOrder("1", "2"));
      assertThat(sites.log()).contains("copy other is fed before capture has checked its receipt");
    }
  }

  /** The source has all, but may be lost before the first replica has caught up. */
  @SideBySide
  @Test
  void theSecondSiteIsNotBuiltFromAPeerThatIsBehindIt() {
    try (TwoSites sites = new TwoSites()) {
      Replication replication = sites.replication;
      sites.server.stop();
      sites.source.execute("INSERT INTO t VALUES (2)");
      sites.awaitOnSecondSite("1", "2");
      replication.run().kill();
      sites.directory().erase();
      sites.sourceServer.stop();
      sites.sourceServer.restart();
      sites.server.restart();
      try (ReplicaLock unused = ReplicaLock.onTable(replication.replica(), "t")) {
        replication.run().restart();
        sites.assertLeftAlone("which the copy has published");
      }
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
      sites.awaitOnSecondSite("1", "2", "3");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResyncDoesNotGoBelowWhatTheQueuesHold(boolean isStopped) {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication =
            Replication.between(createSource(sourceServer, TABLE), server.createDatabase("copy"))) {
      replication.catchUp();
      replication.run().kill();
      whileStopped(Disk::keepImage, sourceServer, server);
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      replication.source().execute("SELECT pg_switch_wal()");
      replication.catchUp();
      Lsn seen = replication.cluster().consistentLsn().orElseThrow();
      if (isStopped) {
        replication.run().kill();
      } else {
        replication.run().pause();
      }
      whileStopped(Disk::restoreImage, sourceServer, server);

      // Otherwise the replica catches up from the queues, and knows the LSN itself.
      try (ReplicaLock unused =
          new ReplicaLock(replication.replica(), "LOCK tidemark_data.channel IN EXCLUSIVE MODE")) {
        if (!isStopped) {
          replication.run().resume();
          eventually(
              () ->
                  assertThat(replication.cluster().status().path("waiting_for").toString())
                      .contains("also waiting for source", "has lost WAL"));
        }
        assertThat(finish(replication.cluster().command("resync", "--all", "--yes"), 1))
            .contains("would move the consistent LSN backward");
      }
      overtake(replication.source());
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      assertThat(Lsn.parse(replication.replica().value("SELECT tidemark.consistent_lsn()")))
          .isGreaterThan(seen);
    }
  }

  /** Until the slot on the source's disk is beyond every earlier image of the replica. */
  private static void awaitRelease(Replication replication) {
    replication.assertSameAfter("UPDATE t SET k = k");
    String released = "SELECT restart_lsn >= '%s' %s".formatted(replication.sourceLsn(), OURS);
    eventually(
        () -> {
          replication.source().execute("CHECKPOINT", "UPDATE t SET k = k");
          assertThat(replication.source().value(released)).isEqualTo("t");
        });
  }

  /** As on a source where a user's event trigger keeps Tidemark from writing the comment. */
  private static void forgetRecords(Database source) {
    String schema = source.value("SELECT slot_name" + OURS + " AND NOT temporary");
    source.execute("SELECT %s.note_admissions(NULL)".formatted(schema));
  }

  private static void whileStopped(Consumer<Disk> action, Postgres... servers) {
    List.of(servers).forEach(Postgres::stop);
    for (Postgres server : servers) {
      action.accept(new Disk(server.dataFolder()));
      server.restart();
    }
  }

  private static final class TwoSites implements AutoCloseable {
    final Postgres sourceServer = Site.smallServer();
    final Postgres server = Site.smallServer();
    final Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
    final Postgres farServer = other.servers().get(0).postgres();
    final Database far = other.servers().get(0).database();
    final Database source = createSource(sourceServer, TABLE);
    final Replication replication =
        Replication.between(source, server.createDatabase("replica"), it -> it.site(other));
    private int logged;

    TwoSites() {
      replication.assertSame();
      awaitOnSecondSite("1");
      logged = replication.run().log().length();
    }

    Disk directory() {
      return new Disk(replication.cluster().dataFolder("run"));
    }

    void goAheadOfAnImage() {
      replication.run().kill();
      directory().keepImage();
      whileStopped(Disk::keepImage, sourceServer, server);
      replication.run().restart();
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      awaitOnSecondSite("1", "2");
    }

    String log() {
      return replication.run().log().substring(logged);
    }

    void forgetLog() {
      logged = replication.run().log().length();
    }

    void awaitSlotCreation() {
      String waiting =
          "SELECT FROM pg_stat_activity WHERE query ILIKE '%CREATE%REPLICATION_SLOT%'"
              + " AND wait_event = 'transactionid'";
      eventually(() -> assertThat(source.rows(waiting)).isNotEmpty());
    }

    long notedAttempt() {
      return Long.parseLong(source.value("SELECT pg_sequence_last_value(oid)" + ATTEMPT));
    }

    void awaitDuplicate() {
      String saved =
          "SELECT FROM tidemark_data.admissions, json_array_elements(list::json -> 'list') each"
              + " WHERE each ->> 'attempt' = '%s' AND each ->> 'kind' <> 'BEGUN'"
                  .formatted(notedAttempt());
      eventually(() -> assertThat(replication.replica().rows(saved)).hasSize(1));
    }

    void awaitReceipt() {
      eventually(() -> assertThat(log()).contains("copy other has a receipt"));
    }

    void changeCursors(String change) {
      far.execute("SET tidemark.own_session = on; UPDATE tidemark_data.channel SET " + change);
    }

    void returnAfterTheSourceIsAccepted() {
      farServer.stop();
      directory().erase();
      overtake(source);
      replication.run().restart();
      replication.assertSame();
      farServer.restart();
    }

    void restoreMainSite() {
      replication.run().kill();
      directory().restoreImage();
      whileStopped(Disk::restoreImage, sourceServer, server);
      logged = replication.run().log().length();
    }

    void awaitOnSecondSite(String... rows) {
      replication.awaitRows(far, "TABLE t ORDER BY k", rows);
    }

    void assertLeftAlone(String... reasons) {
      eventually(
          () ->
              assertThat(replication.run().log().substring(logged))
                  .containsPattern(String.join("|", reasons) + "|building copy"));
      assertThat(replication.run().log().substring(logged)).doesNotContain("building copy");
      assertThat(far.rows("SELECT k FROM " + Copies.currentTable(far, "t")))
          .containsExactlyInAnyOrder("1", "2");
    }

    @Override
    public void close() {
      replication.close();
      other.close();
      server.close();
      sourceServer.close();
    }
  }
}
