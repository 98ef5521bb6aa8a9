package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.lab.rig.Site;

/** Tables that a site could wait for without end. */
class UnusualTablesTest {
  @SideBySide
  @Test
  void aKeyWithoutOverlapsFindsItsRows() {
    Database source = Servers.newDatabase(Version.V18);
    source.execute(
        """
        CREATE EXTENSION btree_gist;
        CREATE TABLE stays (room int, during daterange, guest text, PRIMARY KEY (room, during WITHOUT OVERLAPS));
        INSERT INTO stays VALUES (1, '[2027-01-01,2027-01-05)'), (1, '[2027-01-05,2027-01-09)')\
        """);
    try (Replication replication = Replication.between(source, Servers.newDatabase())) {
      replication.assertSame();
      replication.assertSameAfter(
          "UPDATE stays SET guest = lower(during)",
          "DELETE FROM stays WHERE during @> date '2027-01-02'",
          "UPDATE stays SET room = 2");
    }
  }

  /**
   * A version that passes within one batch comes as text, and is too long unless it is compressed.
   */
  @SideBySide
  @Test
  void aRowOfManyShortValuesFitsIntoUndo() {
    String columns =
        IntStream.range(0, 480)
            .mapToObj(i -> "c" + i + " char(60) DEFAULT ''")
            .collect(Collectors.joining(", "));
    try (Replication replication =
        Replication.of(
            "CREATE TABLE forms (id int PRIMARY KEY, step int, " + columns + ")",
            "INSERT INTO forms VALUES (1, 0)")) {
      replication.catchUp();
      replication.assertSameAfter(
          "DO $$ BEGIN FOR i IN 1..200 LOOP UPDATE forms SET step = i; COMMIT; END LOOP; END $$");
      assertThat(replication.run().log()).doesNotContain("row is too big");
    }
  }

  @SideBySide
  @Test
  void aWorkTableIsResyncedThoughItIsTruncatedAllTheTime() {
    try (Postgres server = Servers.small(Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE work (id serial PRIMARY KEY)");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        try (SteadyWriter job =
            new SteadyWriter(
                source,
                Duration.ofMillis(50),
                random -> "TRUNCATE work; INSERT INTO work SELECT FROM generate_series(1, 10)")) {
          job.awaitWrites(5);
          source.execute("ALTER TABLE work ADD note float8 DEFAULT random()");
          // A slow replica would fall ever further behind the job, so that ends with the resync.
          String hasEnded = "resynced 0 rows of public.work";
          Replication.eventually(() -> assertThat(replication.run().log()).contains(hasEnded));
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void theFirstEnumArrivesOnAHeadThatAnOrdinaryRoleOwns() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)");
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer)) {
      for (Site.Server server : site.servers()) {
        server
            .database()
            .execute(
                "CREATE ROLE app; ALTER DATABASE %s OWNER TO app"
                    .formatted(server.database().name()));
      }
      try (Replication replication = Replication.between(source, site, cluster -> cluster)) {
        replication.catchUp();
        replication.assertSameAfter(
            "CREATE TYPE standing AS ENUM ('open'); ALTER TABLE accounts ADD standing standing",
            "UPDATE accounts SET standing = 'open'");
      }
    }
  }

  @SideBySide
  @Test
  void theFirstEnumArrivesInADatabaseThatAnOrdinaryRoleOwns() {
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    String owner = "owner_of_" + replica.name();
    source.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)");
    replica.execute(
        "CREATE ROLE %1$s; ALTER DATABASE %2$s OWNER TO %1$s".formatted(owner, replica.name()));
    try (Replication replication = Replication.between(source, replica)) {
      replication.catchUp();
      replication.assertSameAfter(
          "CREATE TYPE standing AS ENUM ('open'); ALTER TABLE accounts ADD standing standing",
          "UPDATE accounts SET standing = 'open'");
      assertThat(Replication.refusal(replica, "SET ROLE " + owner + "; CREATE VIEW own AS SELECT"))
          .isEmpty();

      replication.assertSameAfter(
          "CREATE EXTENSION citext; CREATE TABLE customers (id int PRIMARY KEY, mail citext"
              + " UNIQUE)",
          "CREATE DOMAIN email AS citext; CREATE TABLE contacts (mail email PRIMARY KEY, name text)",
          "CREATE INDEX ON contacts ((name::citext)); INSERT INTO contacts VALUES ('Ann', 'Ann')",
          "INSERT INTO customers VALUES (1, 'Ann')");
      replication.awaitRows(
          replica,
          "SELECT count(*) > 0 FROM pg_index WHERE indisvalid AND pg_get_indexdef(indexrelid) ~ 'name[)]::'",
          "t");
      replication.awaitRows(
          replica,
          "SELECT count(*) > 0 FROM pg_index WHERE indisvalid AND pg_get_indexdef(indexrelid) ~"
              + " '[(]mail'",
          "t");
      Commands.finish(replication.cluster().command("verify"), 0);
    }
  }
}
