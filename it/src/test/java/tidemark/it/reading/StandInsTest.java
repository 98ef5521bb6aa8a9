package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/**
 * A statement that is prepared on a stand-in, or on a type that is then replaced, ends with its
 * session. So it neither answers wrongly nor fails for good.
 */
class StandInsTest {
  private static final String USERS =
      """
      CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE TYPE state AS ENUM ('open');
      CREATE DOMAIN login AS citext; CREATE DOMAIN code AS char(4);
      CREATE TABLE users (id int PRIMARY KEY, email citext, state state, tags hstore, login login, code code);
      INSERT INTO users VALUES (1, 'Ann@example.com', 'open', 'a=>1', 'Ann', 'x');
      CREATE TABLE bystander (id int)
      """;

  private static final String FIND =
      "PREPARE find AS SELECT id FROM users WHERE email = $1 AND login = $2 AND code = $3";

  /** The resync cannot print the index of a locked table, so the table keeps its stand-ins. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void whileItsTypesAreReplaced(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(USERS, "CREATE INDEX ON users (email)");
    try (Pairing.Running running = pairing.start(source, Replication::continuing)) {
      Replication replication = running.replication();
      replication.catchUp();
      try (Connection holder = source.connect();
          Statement holding = holder.createStatement()) {
        holding.execute("BEGIN; LOCK users");
        source.execute(
            "ALTER TYPE state RENAME VALUE 'open' TO 'shut'; ALTER DOMAIN login RENAME TO account; ALTER DOMAIN code RENAME TO mark");
        eventually(
            () -> assertThat(refusal(replication.replica(), "TABLE users")).isEqualTo("40001"));
        replication.catchUp();
        try (Connection reader = replication.replica().connect();
            Statement reading = reader.createStatement()) {
          prepare(reading);
          String answer = refusal(replication.replica(), "SELECT tags -> 'a' FROM users");
          holding.execute("ROLLBACK");
          replication.awaitOpen();
          assertEnded(reading, replication);
          assertThat(answer).isEqualTo("40001");
        }
      }
    }
  }

  /** A column with a reserved name makes the table unsupported. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void whileItIsUnsupported(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(USERS);
    try (Pairing.Running running = pairing.start(source, Replication::continuing)) {
      Replication replication = running.replication();
      replication.catchUp();
      source.execute("ALTER TABLE users ADD _tm_x int");
      eventually(
          () -> assertThat(refusal(replication.replica(), "TABLE users")).isEqualTo("40001"));
      replication.catchUp();
      try (Connection reader = replication.replica().connect();
          Statement reading = reader.createStatement()) {
        prepare(reading);
        source.execute("ALTER TABLE users DROP _tm_x");
        replication.catchUp();
        replication.awaitOpen();
        assertEnded(reading, replication);
      }
    }
  }

  /** An open transaction holds up the rebuild. */
  @SideBySide
  @Test
  void whileAnEmptiedServerIsRebuilt() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(USERS);
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = Replication.between(source, site, UnaryOperator.identity());
        Connection writer = source.connect();
        Statement writing = writer.createStatement()) {
      replication.catchUp();
      writing.execute("BEGIN; INSERT INTO bystander VALUES (1)");
      Site.Server server = site.servers().get(0);
      server.postgres().halt();
      server.wipe();
      server.postgres().restart();
      eventually(() -> assertThat(refusal(server.database(), "TABLE users")).isEqualTo("40001"));
      try (Connection reader = server.database().connect();
          Statement reading = reader.createStatement()) {
        prepare(reading);
        writing.execute("COMMIT");
        replication.awaitOpen();
        assertEnded(reading, replication);
      }
    }
  }

  /** A role that is no superuser cannot end a superuser's session, which the stand-ins protect. */
  @SideBySide
  @Test
  void aSessionThatCannotBeEndedStillComparesRightly() throws SQLException {
    try (Replication replication = Replication.withoutSuperuser("CREATE TABLE first (id int)")) {
      replication.catchUp();
      replication.source().execute(USERS + "; ALTER TABLE users ADD _tm_x int");
      eventually(
          () -> assertThat(refusal(replication.replica(), "TABLE users")).isEqualTo("40001"));
      try (Connection reader = replication.replica().connect();
          Statement reading = reader.createStatement()) {
        prepare(reading);
        replication.source().execute("ALTER TABLE users DROP _tm_x");
        replication.awaitOpen();
        assertFinds(reading);
      }
    }
  }

  @SideBySide
  @Test
  void onlyAReplacedTypeEndsSessions() throws SQLException {
    try (Replication replication = Replication.of(USERS)) {
      replication.catchUp();
      try (Connection reader = replication.replica().connect();
          Statement reading = reader.createStatement()) {
        reading.execute(FIND);
        replication.assertSameAfter(
            "ALTER TYPE state ADD VALUE 'due'",
            "ALTER TABLE users DROP tags",
            "ALTER TABLE bystander ALTER id TYPE int8");
        assertFinds(reading);

        replication.source().execute("ALTER TYPE state RENAME VALUE 'open' TO 'shut'");
        replication.awaitOpen();
        assertEnded(reading, replication);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void everydayMigrationsEndNoSession(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        """
        CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN cents AS int8;
        CREATE TABLE orders (id int PRIMARY KEY, state state, due cents, note text) PARTITION BY RANGE (id);
        CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10);
        CREATE TABLE items (id int PRIMARY KEY, state state, size int);
        INSERT INTO orders VALUES (1, 'open', 1); INSERT INTO items VALUES (1, 'open', 1)
        """);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      List<String> ending = new ArrayList<>();
      for (String ddl :
          List.of(
              "ALTER TYPE state ADD VALUE 'new' BEFORE 'open'",
              "CREATE TYPE kind AS ENUM ('a'); ALTER TABLE orders ADD kind kind NOT NULL DEFAULT 'a'",
              "CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (10) TO (20)",
              "ALTER TABLE orders DETACH PARTITION orders_1",
              "ALTER TABLE orders ATTACH PARTITION orders_1 FOR VALUES FROM (0) TO (10)",
              "DROP TABLE orders_2; ALTER TABLE orders DROP note",
              "ALTER DOMAIN cents ADD CHECK (VALUE > 0)",
              "ALTER TABLE items ALTER size TYPE text",
              "ALTER TABLE items ADD tag uuid DEFAULT gen_random_uuid()",
              "CREATE TYPE tone AS ENUM ('a'); ALTER TABLE items ADD tone tone, ALTER id TYPE int8",
              "CREATE TABLE heir AS TABLE items; DROP TABLE items; ALTER TABLE heir RENAME TO items",
              "TRUNCATE orders")) {
        try (Connection reader = replication.replica().connect()) {
          source.execute(ddl);
          replication.catchUp();
          replication.awaitOpen();
          if (!reader.isValid(0)) {
            ending.add(ddl);
          }
        }
      }
      assertThat(ending).isEmpty();
    }
  }

  private static void assertEnded(Statement reading, Replication replication) throws SQLException {
    assertThatThrownBy(() -> assertFinds(reading))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isIn("57P01", "08006"));
    try (Connection reader = replication.replica().connect();
        Statement again = reader.createStatement()) {
      again.execute(FIND);
      assertFinds(again);
    }
  }

  private static void prepare(Statement reading) throws SQLException {
    reading.execute(FIND);
    assertThatThrownBy(() -> assertFinds(reading))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
  }

  private static void assertFinds(Statement reading) throws SQLException {
    assertThat(reading.executeQuery("EXECUTE find('ann@example.com', 'ann', 'x ')").next())
        .isTrue();
  }
}
