package tidemark.it.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.wal.tuple.ColumnLayout;
import tidemark.core.wal.tuple.RelationFile;
import tidemark.core.wal.tuple.SourceLayouts;
import tidemark.core.wal.tuple.TableLayout;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.physical.LayoutReader;

/** The layouts are those of one snapshot, and reading them needs no privilege and blocks no one. */
class LayoutReaderTest {
  private static final List<String> PUBLICATIONS = List.of("first", "second");
  private static final AtomicInteger DATABASES = new AtomicInteger();
  private static Postgres server;

  private final Scope scope = new Scope();
  private Database database;
  private Session reader;

  @BeforeAll
  static void startServer() {
    server = Servers.small(Postgres.Version.DEFAULT);
    server.database("postgres").execute("CREATE ROLE nobody");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    database = server.createDatabase("layouts_" + DATABASES.incrementAndGet());
    database.execute(
        """
        CREATE TYPE inner_pair AS (a int, b int);
        CREATE TYPE outer_pair AS (pairs inner_pair[], b int);
        CREATE TABLE t (id int PRIMARY KEY, pair outer_pair);
        CREATE TABLE parent (id int) PARTITION BY LIST (id);
        CREATE PUBLICATION first FOR TABLE t;
        CREATE PUBLICATION second FOR TABLE t""");
    reader = open(database);
    reader.execute("SET ROLE nobody");
  }

  @AfterEach
  void disconnect() {
    scope.close();
  }

  @Test
  void anOpenSchemaChangeIsNeitherWaitedForNorSeen() throws SQLException {
    Session user = open(database);
    user.execute("BEGIN; ALTER TABLE public.t ADD later int; TRUNCATE public.t");
    int xid = (int) user.number("SELECT pg_current_xact_id()");
    database.execute("SELECT pg_current_xact_id()"); // A later transaction ends first.

    SourceLayouts before = LayoutReader.read(reader, PUBLICATIONS).layouts();
    user.execute("COMMIT");
    SourceLayouts after = LayoutReader.read(reader, PUBLICATIONS).layouts();

    assertThat(before.snapshot().sees(xid)).isFalse();
    assertThat(table(before).columns())
        .extracting(ColumnLayout::name)
        .containsExactly("id", "pair");
    assertThat(after.snapshot().sees(xid)).isTrue();
    assertThat(table(after).columns()).hasSize(3);
    assertThat(table(after).file()).isNotEqualTo(table(before).file());
    assertThat(after.readAt()).isGreaterThan(before.readAt());
  }

  @Test
  void aLockedCatalogEndsTheAttemptAndLeavesNothingBehind() throws SQLException {
    Session user = open(database);
    user.execute("BEGIN; LOCK pg_enum");

    assertThatThrownBy(() -> LayoutReader.read(reader, PUBLICATIONS))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");
    user.execute("COMMIT");

    assertThat(LayoutReader.read(reader, PUBLICATIONS).layouts().tables()).hasSize(1);
    assertThat(database.rows("SELECT mode FROM pg_locks WHERE pid = " + reader.backendPid()))
        .isEmpty();
    assertThat(reader.texts("SELECT name FROM pg_cursors WHERE is_holdable")).isEmpty();
  }

  @Test
  void filesAreFoundInOtherTablespacesAndAfterRewrites() throws SQLException {
    database.execute(
        "SET allow_in_place_tablespaces = on",
        "CREATE TABLESPACE elsewhere LOCATION ''",
        "ALTER TABLE t SET TABLESPACE elsewhere",
        "VACUUM FULL pg_class, pg_attribute, pg_enum");

    SourceLayouts layouts = LayoutReader.read(reader, PUBLICATIONS).layouts();

    TableLayout.ToastTable toast = table(layouts).toast().orElseThrow();
    assertThat(relationIn(table(layouts).file())).isEqualTo(table(layouts).oid());
    assertThat(relationIn(toast.file())).isEqualTo(toast.oid());
    assertThat(layouts.catalogs())
        .hasSize(7)
        .allSatisfy(catalog -> assertThat(relationIn(catalog.file())).isEqualTo(catalog.oid()));
  }

  @Test
  void theRelationsOfNestedCompositesAreWatched() throws SQLException {
    assertThat(LayoutReader.read(reader, PUBLICATIONS).layouts().rowTypeRelations())
        .map(oid -> database.value("SELECT " + oid + "::regclass"))
        .containsExactlyInAnyOrder("inner_pair", "outer_pair");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP PUBLICATION second",
        "ALTER PUBLICATION second SET (publish = 'insert')",
        "ALTER PUBLICATION second ADD TABLES IN SCHEMA public",
        "ALTER PUBLICATION second ADD TABLE parent",
        "DROP PUBLICATION second; CREATE PUBLICATION second FOR ALL TABLES"
      })
  void aPublicationThatDoesNotSendExactlyItsListedTablesIsRefused(String change) {
    database.execute(change);

    assertThatThrownBy(() -> LayoutReader.read(reader, PUBLICATIONS))
        .hasFieldOrPropertyWithValue("reason", Reason.UNSUPPORTED_TABLE);
  }

  /** Only PostgreSQL 15 can do this, and it keeps the view in the publication. */
  @Test
  void aPublishedTableThatBecameAViewIsLeftOut() throws SQLException {
    Database old = Servers.newDatabase(Postgres.Version.V15);
    old.execute(
        "CREATE TABLE t (id int); CREATE TABLE viewed (id int)",
        "CREATE PUBLICATION first FOR TABLE t; CREATE PUBLICATION second FOR TABLE viewed",
        "CREATE RULE \"_RETURN\" AS ON SELECT TO viewed DO INSTEAD SELECT 1 AS id");

    assertThat(table(LayoutReader.read(open(old), PUBLICATIONS).layouts()).name()).isEqualTo("t");
  }

  @Test
  void anotherEncodingIsRefused() throws SQLException {
    database.execute("CREATE DATABASE latin TEMPLATE template0 ENCODING 'LATIN1'");
    Session latin = open(server.database("latin"));

    assertThatThrownBy(() -> LayoutReader.read(latin, PUBLICATIONS))
        .isInstanceOf(UndecodableWalException.class)
        .hasFieldOrPropertyWithValue("reason", Reason.UNSUPPORTED_SERVER)
        .hasMessageContaining("LATIN1");
  }

  private static TableLayout table(SourceLayouts layouts) {
    assertThat(layouts.tables()).hasSize(1);
    return layouts.tables().get(0);
  }

  private int relationIn(RelationFile file) {
    assertThat(file.tablespace()).isNotZero();
    return Integer.parseInt(
        database.value(
            "SELECT pg_filenode_relation(%d, %d)::oid"
                .formatted(file.tablespace(), file.filenode())));
  }

  private Session open(Database target) throws SQLException {
    return tidemark.node.base.postgres.Database.source(DatabaseUri.parse(target.uri()))
        .open(scope, "test");
  }
}
