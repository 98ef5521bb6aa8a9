package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.SourceNotes;
import tidemark.node.io.source.SourceNotes.Note;
import tidemark.node.io.source.objects.SourceRemoval;

/** The notes on the source, beside its other users. */
class SourceNotesTest {
  private static final String SCHEMAS =
      "SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tidemark'";

  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
    server.database("postgres").execute("CREATE ROLE guest");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void anyoneCanReadThemButNotChangeThem() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      String note = source.name() + "_notes.read_limit";
      assertThat(refusal(source.database(), "SET ROLE guest; TABLE " + note)).isEmpty();
      for (String change :
          List.of("SELECT setval('%s', 1)", "SELECT nextval('%s')", "DROP SEQUENCE %s")) {
        assertThat(refusal(source.database(), "SET ROLE guest; " + change.formatted(note)))
            .isEqualTo("42501");
      }
    }
  }

  @Test
  void aDumpHoldsUpNeitherANoteNorTheNextSync() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        Scope scope = new Scope()) {
      source.session().execute("SET statement_timeout = '60s'");
      try (OpenTransaction unused =
          OpenTransaction.on(
              source.database(), "BEGIN; TABLE %s_notes.read_limit".formatted(source.name()))) {
        notes(scope, source).raise(Note.READ_LIMIT, new Lsn(7));
        SourceRemoval.removeEarlier(source.session(), "0123456789ab", Integer.MAX_VALUE);
        assertThat(source.database().rows("TABLE pg_event_trigger")).isEmpty();
      }
      source.remove();
      assertThat(source.database().rows(SCHEMAS)).isEmpty();
    }
  }

  @Test
  void aWaitForALockEndsAndNamesTheProcess() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        Scope scope = new Scope();
        OpenTransaction unused =
            OpenTransaction.on(
                source.database(),
                "BEGIN; ALTER SEQUENCE %s_notes.read_limit CACHE 1".formatted(source.name()))) {
      String pid =
          source
              .database()
              .value(
                  "SELECT pid FROM pg_locks WHERE mode = 'ShareRowExclusiveLock' AND relation = '%s_notes.read_limit'::regclass"
                      .formatted(source.name()));
      assertThatThrownBy(() -> notes(scope, source).raise(Note.READ_LIMIT, new Lsn(7)))
          .hasMessageContaining("read_limit is locked on the source")
          .hasMessageContaining(pid);
    }
  }

  @Test
  void aStatementThatQueuesForANoteBehindAReaderIsCancelled() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        Scope scope = new Scope();
        OpenTransaction unused =
            OpenTransaction.on(
                source.database(), "BEGIN; TABLE %s_notes.read_limit".formatted(source.name()))) {
      String note = source.name() + "_notes.read_limit";
      String rule =
          "SET ROLE pg_monitor; CREATE RULE r AS ON INSERT TO %s DO NOTHING".formatted(note);
      CompletableFuture<String> outcome =
          CompletableFuture.supplyAsync(
              () -> Replication.refusal(source.database(), rule), task -> new Thread(task).start());
      String waiting =
          "SELECT FROM pg_locks WHERE NOT granted AND relation = '%s'::regclass".formatted(note);
      Replication.eventually(() -> assertThat(source.database().rows(waiting)).isNotEmpty());

      notes(scope, source).raise(Note.READ_LIMIT, new Lsn(7));

      assertThat(outcome.join()).isEqualTo("57014");
    }
  }

  /** Capture keeps a verdict on the WAL for a minute. */
  @Test
  void aLockIsNotRememberedAsAVerdictOnTheWal() throws SQLException {
    try (Replication replication =
        Replication.between(server.createDatabase("locked"), Servers.newDatabase())) {
      replication.catchUp();
      replication.run().stop();
      String slot =
          replication
              .source()
              .value(
                  "SELECT slot_name FROM pg_replication_slots WHERE database = 'locked' AND NOT temporary");
      try (OpenTransaction unused =
          OpenTransaction.on(
              replication.source(),
              "BEGIN; ALTER SEQUENCE %s_notes.commit_limit CACHE 1".formatted(slot))) {
        replication.run().restart();
        Replication.eventually(
            () -> assertThat(replication.run().log()).contains("commit_limit is locked"));
      }
      replication.cluster().awaitLsn(replication.sourceLsn(), Duration.ofSeconds(55));
    }
  }

  /** A capture that has been replaced can still be at work. */
  @Test
  void aLowerValueNeverOverwritesAHigherOne() throws SQLException {
    String keepRaising =
        """
        DO $$ BEGIN
          FOR n IN 1..30000 LOOP
            WHILE true LOOP
              BEGIN
                %s;
                EXIT;
              EXCEPTION WHEN lock_not_available THEN NULL;
              END;
            END LOOP;
          END LOOP;
        END $$""";
    try (WatchedSource source = WatchedSource.on(server)) {
      CompletableFuture<Void> replaced =
          CompletableFuture.runAsync(
              () ->
                  source.execute(
                      keepRaising.formatted("PERFORM @.raise_note('commit_limit', 1, 0)")),
              task -> new Thread(task).start());
      try {
        source.execute(
            keepRaising.formatted(
                "ASSERT @.raise_note('commit_limit', n, 0) >= n - 1, 'the note has fallen'"));
      } finally {
        replaced.join();
      }
    }
  }

  @Test
  void theyCanBeRaisedAfterAScriptHasDroppedAllViews() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        Scope scope = new Scope()) {
      source.execute("DROP VIEW @.note_lock");
      SourceNotes notes = notes(scope, source);
      notes.raise(Note.READ_LIMIT, new Lsn(7));
      assertThat(notes.read(Note.READ_LIMIT)).isEqualTo(new Lsn(7));
    }
  }

  @Test
  void anotherRolesSequencesAreNotTakenForThem() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        Scope scope = new Scope()) {
      SourceNotes notes = notes(scope, source);
      source.execute("DROP SCHEMA @_notes CASCADE", "CREATE SCHEMA @_notes AUTHORIZATION guest");
      for (Note note : Note.values()) {
        source.execute("SET ROLE guest; CREATE SEQUENCE @_notes." + note);
      }
      assertThatThrownBy(() -> notes.read(Note.READ_LIMIT))
          .hasMessageContaining("_notes is gone from the source");
      assertThat(source.asSource().notes(scope, source.slot())).isEmpty();
    }
  }

  private static SourceNotes notes(Scope scope, WatchedSource source) throws SQLException {
    return source.asSource().notes(scope, source.slot()).orElseThrow();
  }
}
