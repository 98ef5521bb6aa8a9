package tidemark.it.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.source.WalEvent;
import tidemark.core.wal.catalog.Catalog;
import tidemark.core.wal.catalog.CatalogSnapshot;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.it.fixture.OpenTransaction;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** Whatever the physical decoder delivers is byte for byte what {@code pgoutput} sends. */
class WalDecoderTest {
  /** {@code -Dwal.transactions=20000} makes a long run, and {@code -Dwal.seed} another one. */
  private static final int TRANSACTIONS = Integer.getInteger("wal.transactions", 400);

  private static final long SEED = Long.getLong("wal.seed", 0) * 100;

  /** About 5 MB of messages, which is enough to be streamed. */
  private static final String BATCH =
      "INSERT INTO bulk SELECT i, repeat('x', 1000) FROM generate_series(1, 5000) i";

  /** The servers that the build fetches have no lz4; see {@code docs/internals/testing.md}. */
  private static final String COMPRESSION = System.getProperty("wal.compression", "pglz");

  private static final Map<Postgres.Version, Postgres> SERVERS = new TreeMap<>();
  private static final AtomicInteger DATABASES = new AtomicInteger();

  private Postgres server;
  private Database database;
  private DecoderComparison comparison;

  static Stream<Postgres.Version> versions() {
    return Stream.of(Postgres.Version.OLDEST, Postgres.Version.NEWEST).distinct();
  }

  private void start(Postgres.Version version) throws Exception {
    start(version, UnaryOperator.identity());
  }

  private void start(Postgres.Version version, UnaryOperator<CatalogSnapshot> plantedFault)
      throws Exception {
    server = SERVERS.computeIfAbsent(version, WalDecoderTest::startServer);
    database = server.createDatabase("wal_" + DATABASES.incrementAndGet());
    database.execute(RandomWriter.SCHEMA);
    comparison = new DecoderComparison(server, database, plantedFault);
  }

  @AfterEach
  void disconnect() {
    if (comparison != null) {
      comparison.close();
      rollBackPrepared(database);
    }
  }

  /** One that a failed test has left would keep the next test from creating its slot. */
  static void rollBackPrepared(Database database) {
    database
        .rows("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")
        .forEach(name -> database.execute("ROLLBACK PREPARED '" + name + "'"));
  }

  static Postgres startServer(Postgres.Version version) {
    return Postgres.start(
        version,
        Map.of(
            "shared_buffers", "32MB",
            "max_prepared_transactions", "20",
            "wal_compression", COMPRESSION,
            "default_toast_compression", COMPRESSION.replace("zstd", "lz4"),
            "fsync", "off"));
  }

  @AfterAll
  static void stopServers() {
    SERVERS.values().forEach(Postgres::close);
    SERVERS.clear();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void randomTransactionsBesideADatabaseWithTheSameFilenodes(Postgres.Version version)
      throws Exception {
    start(version);
    comparison.disconnect();
    String twin = database.name() + "_twin";
    server.database("postgres").execute("CREATE DATABASE " + twin + " TEMPLATE " + database.name());
    comparison.reconnect();
    AtomicInteger left = new AtomicInteger(TRANSACTIONS);
    List<Callable<Void>> sessions = writers(left);
    sessions.add(new RandomWriter(server.database(twin), SEED + 9, () -> left.get() > 0));
    sessions.add(repeating(left, "CHECKPOINT", "VACUUM ANALYZE keyed, whole"));

    followWhileRunning(sessions);

    assertThat(comparison.assertSameAsPgOutput()).isPositive();
    assertThat(comparison.doubts()).isEmpty();
  }

  /** {@code pgoutput} gives such rows only when they are copied on, into a published table. */
  @ParameterizedTest
  @MethodSource("versions")
  void newStorageHasTheRowsOfItsTable(Postgres.Version version) throws Exception {
    start(version);
    followWhileRunning(writers(new AtomicInteger(TRANSACTIONS / 8)));
    database.execute(
        BATCH,
        "INSERT INTO whole VALUES (-1, 1, noise(300)), (-2, NULL, repeat(noise(9), 2000))",
        "ALTER TABLE whole DROP n, ADD late text DEFAULT 'missing'",
        "INSERT INTO keyed VALUES (-1, 1, noise(300))");

    assertFills("made", "CREATE TABLE made AS TABLE whole");
    assertFills("many", "SELECT *, noise(1) INTO many FROM bulk");
    assertFills(
        "whole", "ALTER TABLE whole ALTER id TYPE numeric, ADD luck float8 DEFAULT random()");
    assertFills("keyed", "CHECKPOINT; ALTER TABLE keyed ALTER body TYPE varchar USING body || '!'");
    assertFills(
        "bulk",
        "SAVEPOINT s; ALTER TABLE bulk ALTER id TYPE text; ROLLBACK TO s; ALTER TABLE bulk ALTER id TYPE int8");
    assertFills(
        "mended",
        "CREATE TABLE mended AS TABLE bulk; SAVEPOINT s; DELETE FROM mended WHERE id = 1;"
            + " ROLLBACK TO s; INSERT INTO mended VALUES (0)");
    for (String meddling : List.of("DELETE FROM odd", "UPDATE odd SET id = 0", "TRUNCATE odd")) {
      assertFills("made_again", "CREATE TABLE made_again AS SELECT 1");
      database.execute(
          "CREATE TABLE odd AS TABLE whole; " + meddling + "; DROP TABLE odd, made_again");
      comparison.catchUp();
      assertThat(comparison.decoded().lastInserted(CommittedTransactions.SPOILED, true)).hasSize(1);
    }

    assertThat(comparison.assertSameAsPgOutput()).isPositive();
    assertThat(comparison.doubts()).isEmpty();
  }

  private void assertFills(String table, String commands) throws Exception {
    database.execute(
        """
        BEGIN; %s;
        DROP TABLE IF EXISTS twin; CREATE TABLE twin (LIKE %s); ALTER PUBLICATION everything ADD TABLE twin;
        INSERT INTO twin TABLE %2$s; COMMIT"""
            .formatted(commands, table));
    comparison.catchUp();
    CommittedTransactions decoded = comparison.decoded();
    assertThat(decoded.lastInserted(CommittedTransactions.SPOILED, true)).isEmpty();
    assertThat(decoded.lastInserted(oidOf(table), true).stream().sorted())
        .as(commands)
        .isNotEmpty()
        .isEqualTo(decoded.lastInserted(oidOf("twin"), false).stream().sorted().toList());
  }

  private int oidOf(String table) {
    return Integer.parseInt(database.value("SELECT '%s'::regclass::oid::int4".formatted(table)));
  }

  @ParameterizedTest
  @MethodSource("versions")
  void randomTransactionsUnderRandomDdl(Postgres.Version version) throws Exception {
    start(version);
    AtomicInteger left = new AtomicInteger(TRANSACTIONS);
    List<Callable<Void>> sessions = writers(left);
    sessions.add(
        repeating(
            left,
            "TRUNCATE bulk",
            "VACUUM FULL keyed",
            "VACUUM FULL pg_class",
            "ALTER TABLE whole ADD COLUMN IF NOT EXISTS extra int DEFAULT 7",
            "ALTER TABLE whole DROP COLUMN IF EXISTS extra",
            "ALTER TABLE keyed ALTER n TYPE numeric",
            "ALTER TABLE keyed ALTER n TYPE int8",
            "ALTER TABLE low REPLICA IDENTITY FULL",
            "ALTER TABLE low REPLICA IDENTITY DEFAULT",
            // Without the lock, pgoutput's cache decides about the rows of an open writer.
            "BEGIN; LOCK unpublished; ALTER PUBLICATION everything SET TABLE keyed, whole, low, high, bulk, unpublished; COMMIT",
            "BEGIN; LOCK unpublished; ALTER PUBLICATION everything SET TABLE keyed, whole, low, high, bulk; COMMIT"));

    followWhileRunning(sessions);
    comparison.catchUp();
    database.execute("INSERT INTO bulk VALUES (1, 'last')");

    assertThat(comparison.assertSameAsPgOutput()).isPositive();
    assertThat(comparison.doubts()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void noSchemaChangeNeedsAHandoverButALargeRowDoes(Postgres.Version version) throws Exception {
    start(version);
    database.execute("INSERT INTO keyed VALUES (1, 0, noise(200))");
    String toast =
        database.value("SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'keyed'");
    expect(
        0,
        "VACUUM ANALYZE keyed",
        "ANALYZE",
        "CREATE TEMP TABLE scratch AS SELECT 1; INSERT INTO bulk VALUES (1)",
        "ALTER TABLE unpublished ADD COLUMN other int",
        "TRUNCATE unpublished",
        "BEGIN; ALTER TABLE bulk ALTER id TYPE text; INSERT INTO bulk VALUES ('x'); ROLLBACK",
        "SELECT pg_replication_origin_create(current_database());"
            + " SELECT pg_replication_origin_session_setup(current_database());"
            + " SELECT pg_replication_origin_xact_setup('0/1', '2001-02-03');"
            + " INSERT INTO bulk VALUES (2)",
        "TRUNCATE bulk, unpublished, parted RESTART IDENTITY",
        "VACUUM FULL keyed",
        "VACUUM FULL " + toast,
        "VACUUM FULL pg_attribute",
        "ALTER TABLE keyed ADD COLUMN at timestamp DEFAULT '2020-01-01';"
            + " SELECT pg_logical_emit_message(true, 'note', 'added'); INSERT INTO bulk VALUES (3)",
        "ALTER TABLE keyed ALTER at TYPE timestamptz",
        "ALTER TABLE keyed RENAME at TO moment",
        "ALTER TABLE keyed REPLICA IDENTITY FULL",
        "SET session_replication_role = replica; ALTER TABLE keyed DROP COLUMN moment",
        "ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'",
        "CREATE TABLE higher PARTITION OF parted FOR VALUES FROM (1000000) TO (MAXVALUE);"
            + " ALTER PUBLICATION everything ADD TABLE higher",
        "ALTER PUBLICATION everything DROP TABLE high",
        "BEGIN; ALTER TABLE whole ADD COLUMN late int DEFAULT 1; PREPARE TRANSACTION 'ddl';"
            + " COMMIT PREPARED 'ddl'",
        "TRUNCATE bulk; INSERT INTO bulk VALUES (4)",
        "TRUNCATE bulk; INSERT INTO bulk VALUES (4); TRUNCATE bulk",
        "ALTER TABLE whole RENAME late TO later; INSERT INTO whole VALUES (5)",
        "CREATE TABLE filled (id int); ALTER PUBLICATION everything ADD TABLE filled;"
            + " INSERT INTO filled VALUES (6)");
    expect(
        1,
        "SELECT pg_logical_emit_message(true, 'note', repeat('x', 3000000))",
        "INSERT INTO bulk VALUES (7, noise(100000))");
    assertThat(comparison.assertSameAsPgOutput()).isGreaterThan(26);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aCommitNamesOnlyTheTablesThatReadersSeeAltered(Postgres.Version version) throws Exception {
    start(version);
    database.execute(BATCH, "INSERT INTO keyed VALUES (1)", "ANALYZE bulk, keyed", "VACUUM keyed");
    assertThat(comparison.takeCatalogCommits()).isEmpty();

    database.execute(
        "VACUUM FULL keyed, pg_class",
        "REINDEX TABLE CONCURRENTLY keyed",
        "CREATE UNIQUE INDEX CONCURRENTLY spare ON keyed (id)",
        "TRUNCATE bulk",
        "GRANT SELECT (n) ON keyed TO PUBLIC",
        "CREATE TEMP TABLE scratch () INHERITS (bulk)");
    assertThat(comparison.takeCatalogCommits())
        .isNotEmpty()
        .flatMap(WalEvent.Commit::altered)
        .isEmpty();

    for (String ddl :
        List.of(
            "ALTER TABLE keyed ALTER n TYPE int8 USING n + 1",
            "ALTER TABLE keyed RENAME n TO m",
            "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey",
            "ALTER TABLE keyed ADD PRIMARY KEY USING INDEX spare",
            "ALTER TABLE keyed REPLICA IDENTITY FULL",
            "ALTER TABLE keyed REPLICA IDENTITY USING INDEX spare",
            "ALTER PUBLICATION everything DROP TABLE keyed")) {
      database.execute(ddl);
      assertThat(comparison.takeCatalogCommits())
          .as(ddl)
          .flatMap(WalEvent.Commit::altered)
          .map(object -> database.value("SELECT " + object.id() + "::regclass"))
          .containsExactly("keyed");
    }
  }

  /** So nothing may count on a row that was written before its table was published. */
  @ParameterizedTest
  @MethodSource("versions")
  void pgOutputSendsAnEarlierRowOnlyIfAnotherCommitHasFilledItsCache(Postgres.Version version)
      throws Exception {
    start(version);
    publishBesideAnOpenWriter(10, "SELECT");
    assertThat(comparison.assertSameAsPgOutput()).isOne();
    assertThat(comparison.decoded().byCommit().lastEntry().getValue())
        .as("a row and the commit")
        .hasSize(2);

    database.execute("ALTER PUBLICATION everything DROP TABLE unpublished");
    publishBesideAnOpenWriter(20, "INSERT INTO unpublished VALUES (1)");
    assertThatThrownBy(comparison::assertSameAsPgOutput)
        .hasMessageContaining("message 0 of the commit");
    assertThat(comparison.decoded().byCommit().lastEntry().getValue()).hasSize(2);
  }

  private void publishBesideAnOpenWriter(int id, String meanwhile) throws Exception {
    try (OpenTransaction open =
        OpenTransaction.on(database, "BEGIN; INSERT INTO unpublished VALUES (" + id + ")")) {
      database.execute("ALTER PUBLICATION everything ADD TABLE unpublished", meanwhile);
      open.execute("INSERT INTO unpublished VALUES (" + (id + 1) + "); COMMIT");
    }
  }

  /** Runs each script, then writes to every table so that stale layouts would show. */
  private void expect(int handovers, String... scripts) throws Exception {
    for (String script : scripts) {
      int doubts = comparison.doubts().size();
      database.execute(script.split("; (?=COMMIT PREPARED)"));
      comparison.catchUp();
      database.execute(
          """
          UPDATE keyed SET body = noise(200); INSERT INTO whole (id) VALUES (1); DELETE FROM parted;
          INSERT INTO bulk VALUES (0); INSERT INTO parted VALUES (1), (100)""");
      comparison.catchUp();
      assertThat(comparison.doubts()).as(script).hasSize(doubts + handovers);
    }
  }

  @ParameterizedTest
  @MethodSource("versions")
  void catalogsThatAreAheadOfTheWalDeliverNoWrongRow(Postgres.Version version) throws Exception {
    start(version);
    // A row is read only after the label that it was written with has been renamed. pgoutput
    // prints the new label too, once another transaction has brought that into its cache.
    try (OpenTransaction open =
        OpenTransaction.on(database, "BEGIN; INSERT INTO whole VALUES (1)")) {
      database.execute("ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'");
      comparison.restartDecoder();
      database.execute("INSERT INTO whole VALUES (3)");
      open.execute("COMMIT");
    }
    comparison.catchUp();
    assertThat(comparison.doubts()).isEmpty();

    // A write to a catalog names a file that is gone by the time the catalogs are read.
    try (OpenTransaction open =
        OpenTransaction.on(database, "BEGIN; ALTER TYPE mood RENAME VALUE 'serene' TO 'still'")) {
      database.execute("VACUUM FULL pg_enum");
      comparison.restartDecoder();
      open.execute("COMMIT");
    }
    database.execute("INSERT INTO whole VALUES (2)");
    assertThat(comparison.assertSameAsPgOutput()).isEqualTo(2);
    assertThat(comparison.doubts()).hasSize(1);
  }

  /** In the WAL it looks like a schema change that still waits for a synchronous standby. */
  @ParameterizedTest
  @MethodSource("versions")
  void aTransactionThatIsRunningButSilentSinceTheStartIsADoubt(Postgres.Version version)
      throws Exception {
    start(version);
    try (OpenTransaction open =
        OpenTransaction.on(database, "BEGIN; SELECT pg_current_xact_id()")) {
      comparison.useRestartLsnOfAdvancedSlot();
      comparison.restartDecoder();
      comparison.catchUp();
      assertThat(comparison.doubts())
          .isNotEmpty()
          .allSatisfy(doubt -> assertThat(doubt).hasMessageContaining("is not visible yet"));

      open.execute("INSERT INTO keyed VALUES (1)");
      comparison.restartDecoder();
      open.execute("COMMIT");
    }
    assertThat(comparison.assertSameAsPgOutput()).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aSchemaChangeThatBeganBeforeTheRestartLsnIsInTheStoredCatalogs(Postgres.Version version)
      throws Exception {
    start(version);
    try (OpenTransaction ddl =
        OpenTransaction.on(
            database, "BEGIN; SAVEPOINT s; ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'")) {
      comparison.advanceRestartLsn();
      ddl.execute("ALTER TABLE whole ADD later int DEFAULT 1; COMMIT");
    }
    comparison.catchUp();
    comparison.resumeDecoder();
    database.execute("INSERT INTO whole VALUES (2)");

    assertThat(comparison.assertSameAsPgOutput()).isEqualTo(1);
    assertThat(comparison.doubts()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void largeTransactionsAreStreamedWithTheirRollbacks(Postgres.Version version) throws Exception {
    start(version);
    try (OpenTransaction open = OpenTransaction.on(database, "BEGIN; " + BATCH)) {
      // The decoder starts inside the transaction, and a table is added while it is open.
      comparison.restartDecoder();
      open.execute("SELECT pg_logical_emit_message(true, 'note', 'kept')");
      open.execute("INSERT INTO whole VALUES (1); SAVEPOINT a; SAVEPOINT b");
      open.execute(BATCH.replace("5000", "500") + "; RELEASE b");
      database.execute(
          "INSERT INTO keyed VALUES (1)",
          "CREATE TABLE fresh (id int); ALTER PUBLICATION everything ADD TABLE fresh");
      comparison.catchUp();
      open.execute("ROLLBACK TO a"); // This savepoint has written no record of its own.
      open.execute("INSERT INTO bulk VALUES (2, noise(100000)); ROLLBACK TO a"); // Undecodable.
      open.execute("INSERT INTO bulk VALUES (3, noise(200)); COMMIT");
    }
    database.execute("BEGIN; " + BATCH + "; ROLLBACK");

    assertThat(comparison.assertSameAsPgOutput()).isEqualTo(2);
    assertThat(comparison.doubts()).isEmpty();
    assertThat(comparison.decoded().streamedCommits()).isEqualTo(1);
    assertThat(comparison.decoded().streamedSavepointAborts()).isEqualTo(1);
    assertThat(comparison.decoded().openCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aCrashLeavesOpenTransactionsAndHalfARecord(Postgres.Version version) throws Exception {
    start(version);
    database.execute("CHECKPOINT; BEGIN; INSERT INTO keyed VALUES (1); PREPARE TRANSACTION 'kept'");
    try (OpenTransaction open =
        OpenTransaction.on(database, "BEGIN; ALTER TABLE bulk ADD lost int; " + BATCH)) {
      database.execute("SELECT pg_switch_wal()", "INSERT INTO keyed VALUES (2)");
      comparison.catchUp();
      assertThat(comparison.decoded().openCount()).isEqualTo(1);
      open.execute("SELECT pg_logical_emit_message(false, 'torn', repeat('x', 17 << 20))");
      String lastSegment = database.value("SELECT pg_walfile_name(pg_current_wal_insert_lsn())");
      server.halt();
      Files.deleteIfExists(server.dataFolder().resolve("pg_wal").resolve(lastSegment));
    }
    server.restart();
    comparison.reconnect();
    database.execute(
        "VACUUM pg_attribute",
        "ALTER TABLE bulk ADD found text; INSERT INTO bulk VALUES (3)",
        "COMMIT PREPARED 'kept'",
        "CHECKPOINT");

    assertThat(comparison.assertSameAsPgOutput()).isEqualTo(3);
    assertThat(comparison.doubts()).isEmpty();
    assertThat(comparison.decoded().openCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void theComparisonCatchesADecoderWithWrongCatalogs(Postgres.Version version) throws Exception {
    start(version, WalDecoderTest::withOtherLabels);
    database.execute("INSERT INTO whole VALUES (1)");

    assertThatThrownBy(comparison::assertSameAsPgOutput)
        .isNotInstanceOf(UndecodableWalException.class)
        .hasMessageContaining("message 0 of the commit");
  }

  /** A label follows two OIDs and its place in the order. */
  private static CatalogSnapshot withOtherLabels(CatalogSnapshot snapshot) {
    snapshot.rowsOf(Catalog.ENUM).values().forEach(row -> row.known()[12] = 'x');
    return snapshot;
  }

  private List<Callable<Void>> writers(AtomicInteger transactionsLeft) {
    List<Callable<Void>> writers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      writers.add(
          new RandomWriter(database, SEED + i, () -> transactionsLeft.getAndDecrement() > 0));
    }
    return writers;
  }

  /** A session that runs one of the statements after about every 30th transaction. */
  private Callable<Void> repeating(AtomicInteger transactionsLeft, String... statements) {
    return () -> {
      SplittableRandom random = new SplittableRandom(SEED);
      for (int due = TRANSACTIONS; transactionsLeft.get() > 0; Thread.sleep(2)) {
        if (transactionsLeft.get() <= due) {
          due -= random.nextInt(60);
          database.execute(statements[random.nextInt(statements.length)]);
        }
      }
      return null;
    };
  }

  private void followWhileRunning(List<Callable<Void>> sessions) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Void> session : sessions.stream().map(threads::submit).toList()) {
        while (!session.isDone()) {
          comparison.catchUp();
          Thread.sleep(10);
        }
        session.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
