package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.awaitDefinitions;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.it.promotion.Promotions.whatIsLeftOut;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.command.promote.PromotionReport;

/**
 * The source and capture are lost together, before the replica has a new reading of the
 * definitions. It has those that came with each command's commit.
 */
class LastRevokeTest {
  private static final String SCHEMA =
      """
      CREATE TABLE cards (id int PRIMARY KEY); CREATE TABLE again (id int PRIMARY KEY);
      CREATE VIEW shown AS TABLE cards; GRANT SELECT ON cards, shown TO pg_monitor
      """;

  private static final String BOUNDS =
      "SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relispartition ORDER BY 1";

  /** These commands do not say which objects they have changed. */
  private static final String UNKNOWN_DDL =
      "ALTER EXTENSION plpgsql ADD VIEW shown; ALTER EXTENSION plpgsql DROP VIEW shown";

  private static final String MANY_COMMANDS =
      "DO $$ BEGIN FOR i IN 1..260 LOOP EXECUTE format('COMMENT ON TABLE again IS %L', random()); END LOOP; END $$";

  private static final String READ = "SET ROLE pg_monitor; TABLE cards";

  @SideBySide
  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON cards FROM pg_monitor",
        "ALTER TABLE cards ENABLE ROW LEVEL SECURITY",
        "ALTER VIEW shown SET (security_invoker)",
        "CREATE OR REPLACE FUNCTION fee() RETURNS int RETURN 2; ALTER TABLE cards ADD CHECK (id > 0)"
      })
  void publishedDdlIsInThePromotedDatabase(String ddl) throws SQLException {
    try (Replication replication =
        Replication.of(SCHEMA, "CREATE FUNCTION fee() RETURNS int RETURN 1")) {
      PromotionReport report = promoteAfterUnread(replication, ddl);

      assertThat(report.leftOut()).isEmpty();
      Promotions.assertSameSchema(replication.replica(), replication.source());
    }
  }

  /** No reading is complete while the lock lasts. */
  @SideBySide
  @Test
  void soIsAGrantBesideALongLock() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA, "CREATE TABLE busy (id serial)")) {
      replication.catchUp();
      awaitDefinitions(replication, replication.replica());
      try (OpenTransaction unused = OpenTransaction.on(replication.source(), "BEGIN; LOCK busy")) {
        replication.source().execute("GRANT SELECT ON again TO pg_monitor");
        replication.catchUp();
        replication.run().kill();
      }
      String uri = replication.replica().uri();

      assertThat(promote(replication.cluster(), "--source-lost", "--replica=" + uri).leftOut())
          .isEmpty();
      assertThat(refusal(replication.replica(), "SET ROLE pg_monitor; TABLE again")).isEmpty();
    }
  }

  /** No command can print the view while the lock lasts. */
  @SideBySide
  @Test
  void soAreRenamesUnderAViewWithALockedTable() throws SQLException {
    String owner = "owner_of_renamed_rates";
    String views =
        """
        CREATE TABLE busy (id serial); CREATE ROLE %1$s; CREATE SCHEMA books AUTHORIZATION %1$s;
        GRANT SELECT ON busy TO %1$s; SET ROLE %1$s;
        CREATE TABLE books.rates (id int PRIMARY KEY, bid int, ask int); INSERT INTO books.rates VALUES (1, 2, 3);
        CREATE VIEW books.bids AS SELECT bid FROM books.rates LEFT JOIN busy USING (id);
        GRANT USAGE ON SCHEMA books TO pg_monitor; GRANT SELECT ON books.bids TO pg_monitor; RESET ROLE
        """;
    try (Replication replication = Replication.of(SCHEMA, views.formatted(owner))) {
      Database source = replication.source();
      Database replica = replication.replica();
      replication.catchUp();
      awaitDefinitions(replication, replica);
      Ddl renames =
          () -> {
            try (OpenTransaction unused = OpenTransaction.on(source, "BEGIN; LOCK busy")) {
              source.execute(
                  "ALTER TABLE books.rates RENAME TO \"Old rates\"",
                  "SET ROLE %s; CREATE TABLE books.rates (id int PRIMARY KEY, bid int); RESET ROLE"
                      .formatted(owner),
                  "ALTER TABLE books.\"Old rates\" RENAME bid TO swap",
                  "ALTER TABLE books.\"Old rates\" RENAME ask TO bid",
                  "ALTER TABLE books.\"Old rates\" RENAME swap TO ask");
            }
          };

      assertThat(promoteAfter(replication, List.of(replica), renames, replica.uri()).leftOut())
          .isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE books.bids")).isEmpty();
      assertThat(replica.rows("TABLE books.bids")).containsExactly("2");
      Promotions.assertSameSchema(replica, source);
    }
  }

  /** The view's former name passes to a table, which must not get the view's grants. */
  @SideBySide
  @Test
  void aViewThatCouldNotBePrintedIsLeftOutAndHoldsBackNoOtherGrant() throws SQLException {
    String views =
        """
        CREATE TABLE busy (id int PRIMARY KEY); CREATE FUNCTION rate() RETURNS int RETURN 1; CREATE SCHEMA prices;
        CREATE VIEW pairs AS SELECT rate() FROM busy; GRANT SELECT ON pairs TO pg_monitor
        """;
    try (Replication replication = Replication.of(SCHEMA, views)) {
      Database source = replication.source();
      Database replica = replication.replica();
      replication.catchUp();
      awaitDefinitions(replication, replica);
      Ddl moves =
          () -> {
            try (OpenTransaction unused = OpenTransaction.on(source, "BEGIN; LOCK busy")) {
              source.execute(
                  "ALTER FUNCTION rate SET SCHEMA prices",
                  "ALTER VIEW pairs RENAME TO old_pairs",
                  "CREATE TABLE pairs (id int PRIMARY KEY)",
                  "REVOKE SELECT ON shown FROM pg_monitor");
            }
          };

      PromotionReport report = promoteAfter(replication, List.of(replica), moves, replica.uri());

      assertThat(report.leftOut())
          .extracting(PromotionReport.LeftOut::what)
          .containsExactlyInAnyOrder("view public.pairs", "the owner of public.pairs");
      assertThat(refusal(replica, READ)).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE shown")).isEqualTo("42501");
      assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE pairs")).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void andThoseOfRoutinesAndTypesAlsoOnceAReadingHasPassedOverTheView() throws SQLException {
    String owner = "owner_of_renamed_routines";
    String views =
        """
        CREATE TABLE busy (id serial); CREATE ROLE %1$s; CREATE SCHEMA books AUTHORIZATION %1$s;
        GRANT SELECT ON busy TO %1$s; SET ROLE %1$s;
        CREATE TYPE books.side AS ENUM ('bid'); CREATE FUNCTION books.rate(books.side) RETURNS int RETURN 2;
        CREATE VIEW books.bids AS SELECT books.rate('bid') + count(*) AS bid FROM busy;
        GRANT USAGE ON SCHEMA books TO pg_monitor; GRANT SELECT ON books.bids TO pg_monitor; RESET ROLE
        """;
    try (Replication replication = Replication.of(SCHEMA, views.formatted(owner))) {
      Database source = replication.source();
      Database replica = replication.replica();
      replication.catchUp();
      awaitDefinitions(replication, replica);
      try (OpenTransaction unused = OpenTransaction.on(source, "BEGIN; LOCK busy")) {
        source.execute(
            "ALTER FUNCTION books.rate RENAME TO \"Old rate\"",
            "ALTER TYPE books.side RENAME TO direction",
            "SET ROLE %s; CREATE FUNCTION books.rate(books.direction) RETURNS int RETURN 3; RESET ROLE"
                .formatted(owner));
        for (String word : List.of("first", "second")) {
          source.execute("COMMENT ON TABLE cards IS 'the %s reading'".formatted(word));
          replication.awaitRows(
              replica,
              "SELECT bool_or(body ~ 'the %s reading') FROM tidemark.definitions".formatted(word),
              "t");
        }
        replication.catchUp();
        replication.run().kill();
      }

      assertThat(
              promote(replication.cluster(), "--source-lost", "--replica=" + replica.uri())
                  .leftOut())
          .isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE books.bids")).isEmpty();
      assertThat(replica.rows("TABLE books.bids")).containsExactly("2");
      Promotions.assertSameSchema(replica, source);
    }
  }

  @SideBySide
  @Test
  void afterDdlThatCouldNotBePrintedTheGrantsWaitForTheOperator() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      PromotionReport report = promoteAfterUnread(replication, UNKNOWN_DDL);

      assertThat(refusal(replication.replica(), READ)).isEqualTo("42501");
      assertThat(report.text()).contains("OUT OF DATE", "--accept-old-grants");
      promote(replication.cluster(), "--source-lost", "--accept-old-grants");
      assertThat(refusal(replication.replica(), READ)).isEmpty();
    }
  }

  @SideBySide
  @Test
  void reportsThatAReadingHasArePrunedAndTheLaterOnesAreEnough() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      revokeAndHaveItPruned(replication);

      PromotionReport report = promoteAfterUnread(replication, MANY_COMMANDS + "; DROP VIEW shown");

      assertThat(report.leftOut()).isEmpty();
      Promotions.assertSameSchema(replication.replica(), replication.source());
    }
  }

  /** The long transaction has printed the table with its grant. */
  @SideBySide
  @Test
  void aLongTransactionDoesNotBringBackAGrantWhoseRevocationWasPruned() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      Database replica = replication.replica();
      replication.catchUp();
      try (OpenTransaction migration =
          OpenTransaction.on(replication.source(), "BEGIN; COMMENT ON COLUMN cards.id IS 'late'")) {
        revokeAndHaveItPruned(replication);
        promoteAfter(
            replication, List.of(replica), () -> migration.execute("COMMIT"), replica.uri());
      }

      assertThat(refusal(replica, READ)).isEqualTo("42501");
    }
  }

  private static void revokeAndHaveItPruned(Replication replication) {
    replication.catchUp();
    replication.source().execute("REVOKE SELECT ON cards FROM pg_monitor");
    String kept =
        "SELECT FROM tidemark_data.redefinition WHERE lsn <= " + replication.sourceLsn().bits();
    replication.source().execute(MANY_COMMANDS);
    replication.catchUp();
    Replication.eventually(
        () -> {
          replication
              .source()
              .execute("COMMENT ON VIEW shown IS 'Only a new reading replaces an old one'");
          awaitDefinitions(replication, replication.replica());
          assertThat(replication.replica().rows(kept)).isEmpty();
        });
  }

  @SideBySide
  @Test
  void withoutLastingDdlOneCommandIsEnough() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      PromotionReport report =
          promoteAfterUnread(
              replication,
              """
              BEGIN; CREATE TEMP TABLE mine (); ALTER TABLE mine ADD v int; TRUNCATE again;
              SAVEPOINT s; REVOKE ALL ON cards FROM pg_monitor; ROLLBACK TO s; COMMIT
              """);

      assertThat(report.leftOut()).isEmpty();
      assertThat(refusal(replication.replica(), READ)).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aTableThatWasMadeAgainIsNotListedAsMissing() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      PromotionReport report =
          promoteAfterUnread(
              replication, "DROP TABLE again; CREATE TABLE again (id int PRIMARY KEY)");

      assertThat(whatIsLeftOut(report)).doesNotContain("table public.again");
    }
  }

  @SideBySide
  @Test
  void partitionsThatWereNotReadJoinTheirParentWithItsConstraints() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE postings (day date, id int, ref int NOT NULL CHECK (ref > 0), PRIMARY KEY (day, id), UNIQUE (day, ref))
                  PARTITION BY RANGE (day);
                CREATE INDEX ON postings (ref); ALTER TABLE postings OWNER TO pg_monitor;
                CREATE TABLE first PARTITION OF postings FOR VALUES FROM ('2020-01-01') TO ('2020-01-02');
                CREATE TABLE loaded (LIKE postings INCLUDING ALL)
                """)) {
      Database replica = replication.replica();
      promoteAfterUnread(
          replication,
          """
          CREATE TABLE second PARTITION OF postings FOR VALUES FROM ('2020-01-02') TO ('2020-01-03');
          ALTER TABLE postings ATTACH PARTITION loaded FOR VALUES FROM ('2020-01-03') TO ('2020-01-04');
          INSERT INTO postings SELECT date '2020-01-01' + n, 1, 1 FROM generate_series(0, 2) n
          """);

      assertThat(replica.rows("SELECT tableoid::regclass FROM postings ORDER BY day"))
          .containsExactly("first", "second", "loaded");
      for (String day : List.of("2020-01-02", "2020-01-03")) {
        String insert = "INSERT INTO postings VALUES ('" + day + "', %s)";
        assertThat(
                Stream.of("1, 2", "2, 1", "2, 0", "2, NULL", "2, 2")
                    .map(row -> refusal(replica, insert.formatted(row))))
            .containsExactly("23505", "23505", "23514", "23502", "");
      }
      assertThat(refusal(replica, "INSERT INTO postings VALUES ('2020-01-04', 1, 1)"))
          .isEqualTo("23514");
      assertThat(promote(replication.cluster(), "--source-lost").leftOut()).isEmpty();
      assertThat(replica.rows("SELECT FROM pg_index WHERE NOT indisvalid")).isEmpty();
      String owner = "SELECT relowner::regrole FROM pg_class WHERE relname = 'second'";
      assertThat(replica.value(owner)).isEqualTo(replication.source().value(owner));
    }
  }

  /** One is a new level, and one takes an old table for a partition. */
  @SideBySide
  @Test
  void soDoPartitionedTables() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE postings (day int, id int, ref int CHECK (ref > 0), PRIMARY KEY (day, id), UNIQUE (day, id, ref))
                  PARTITION BY LIST (day);
                CREATE TABLE monday PARTITION OF postings FOR VALUES IN (1); ALTER TABLE postings OWNER TO pg_monitor;
                CREATE TABLE events (gone int, "the 1st" varchar(9), at int); INSERT INTO events VALUES (0, 'a', 1);
                ALTER TABLE events DROP gone
                """)) {
      Database replica = replication.replica();
      promoteAfterUnread(
          replication,
          """
          CREATE TABLE tuesday PARTITION OF postings FOR VALUES IN (2) PARTITION BY HASH (id);
          CREATE TABLE whole PARTITION OF tuesday FOR VALUES WITH (MODULUS 1, REMAINDER 0);
          ALTER TABLE events RENAME TO early; CREATE TABLE events (LIKE early) PARTITION BY RANGE (at, "the 1st");
          ALTER TABLE events ATTACH PARTITION early FOR VALUES FROM (0, 'a') TO (5, 'a');
          CREATE TABLE late PARTITION OF events DEFAULT; ALTER TABLE events RENAME at TO moment;
          CREATE OPERATOR CLASS own_ops FOR TYPE text USING hash AS OPERATOR 1 =, FUNCTION 2 hashtextextended(text, int8);
          CREATE TABLE bytewise (name text) PARTITION BY HASH (name own_ops);
          CREATE COLLATION own (LOCALE = 'C'); CREATE TABLE ordered (name text) PARTITION BY RANGE (name COLLATE own);
          INSERT INTO postings VALUES (1, 1, 1), (2, 1, 1); INSERT INTO events VALUES ('b', 9)
          """);

      String keys =
          "SELECT oid::regclass, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid) FROM pg_class"
              + " WHERE relname IN ('postings', 'tuesday', 'whole', 'events', 'early', 'late') ORDER BY relname";
      assertThat(replica.rows(keys)).isEqualTo(replication.source().rows(keys));
      assertThat(replica.rows("TABLE postings")).containsExactlyInAnyOrder("1|1|1", "2|1|1");
      assertThat(replica.rows("TABLE events")).containsExactlyInAnyOrder("a|1", "b|9");
      assertThat(
              Stream.of("1, 2", "2, 0", "2, 2")
                  .map(row -> refusal(replica, "INSERT INTO postings VALUES (2, " + row + ")")))
          .containsExactly("23505", "23514", "");
      assertThat(whatIsLeftOut(promote(replication.cluster(), "--source-lost")))
          .as("no promotion makes an operator class")
          .isNotEmpty()
          .allMatch(what -> what.matches(".*(own_ops|bytewise).*"));
      assertThat(replica.rows("SELECT FROM pg_index WHERE NOT indisvalid")).isEmpty();
      String owner = "SELECT relowner::regrole FROM pg_class WHERE relname = 'whole'";
      assertThat(replica.value(owner)).isEqualTo(replication.source().value(owner));
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void whateverTheirKey(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        SCHEMA,
        """
        CREATE TABLE postings (day int, at timestamp, name text) PARTITION BY LIST (day); ALTER TABLE postings OWNER TO pg_monitor;
        CREATE TYPE stage AS ENUM ('open', 'done'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1
        """);
    try (Pairing.Running running = pairing.start(source)) {
      Database replica = running.replication().replica();
      PromotionReport report =
          promoteAfterUnread(
              running.replication(),
              """
              CREATE TABLE k_month PARTITION OF postings FOR VALUES IN (1) PARTITION BY RANGE (date_trunc('month', at), (at::date));
              CREATE TABLE k_name PARTITION OF k_month DEFAULT PARTITION BY LIST (lower(left(name, 2)) COLLATE "C");
              CREATE TABLE k_de PARTITION OF k_name FOR VALUES IN ('de');
              CREATE TABLE k_stage (stage stage) PARTITION BY LIST (stage); CREATE TABLE k_open PARTITION OF k_stage FOR VALUES IN ('open');
              CREATE TABLE k_swap (a int, b int) PARTITION BY RANGE ((a::numeric(12, 2) + 100000));
              ALTER TABLE k_swap RENAME a TO c; ALTER TABLE k_swap RENAME b TO a;
              CREATE TABLE k_bytes (name text) PARTITION BY RANGE (name text_pattern_ops);
              CREATE TABLE by_function (id int) PARTITION BY LIST (twice(id));
              CREATE TABLE by_domain (id positive) PARTITION BY LIST (id);
              CREATE TABLE by_cast (id int) PARTITION BY LIST (abs(id::positive));
              CREATE TABLE by_name (id oid) PARTITION BY LIST ((id = 'cards'::regclass));
              INSERT INTO postings VALUES (1, '2020-01-02', 'De Vries'); INSERT INTO k_stage VALUES ('open')
              """);

      String keys =
          "SELECT relname, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname ~ '^(k|by)_' AND relkind IN ('r', 'p') ORDER BY 1";
      assertThat(replica.rows(keys)).as(report::text).isEqualTo(source.rows(keys));
      replica.execute("INSERT INTO postings VALUES (1, '2020-01-03', 'de Wit')");
      assertThat(replica.rows("SELECT name FROM postings"))
          .containsExactlyInAnyOrder("De Vries", "de Wit");
      assertThat(replica.rows("TABLE k_stage")).containsExactly("open");
      assertThat(report.leftOut()).isEmpty();
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void aNewPartitionHasItsDefaults(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        SCHEMA,
        """
        CREATE TABLE postings (day int, id serial, fee int DEFAULT 7, note text DEFAULT lower('A'),
          twice int GENERATED ALWAYS AS (2 * day) STORED) PARTITION BY LIST (day);
        ALTER TABLE postings OWNER TO pg_monitor
        """);
    try (Pairing.Running running = pairing.start(source)) {
      Database replica = running.replication().replica();
      PromotionReport report =
          promoteAfterUnread(
              running.replication(),
              """
              CREATE TABLE plain PARTITION OF postings FOR VALUES IN (1);
              CREATE TABLE own PARTITION OF postings (fee DEFAULT 8) FOR VALUES IN (2);
              CREATE TABLE bare PARTITION OF postings FOR VALUES IN (3); ALTER TABLE bare ALTER fee DROP DEFAULT;
              CREATE TABLE level PARTITION OF postings FOR VALUES IN (4) PARTITION BY HASH (id);
              CREATE TABLE below PARTITION OF level FOR VALUES WITH (MODULUS 1, REMAINDER 0);
              ALTER TABLE postings RENAME note TO remark; ALTER TABLE postings RENAME TO entries
              """);

      String insert =
          "INSERT INTO %s VALUES (%d) RETURNING id > 0, coalesce(fee, 0), remark, twice";
      assertThat(replica.value(insert.formatted("plain", 1))).as(report::text).isEqualTo("t|7|a|2");
      assertThat(replica.value(insert.formatted("own", 2))).isEqualTo("t|8|a|4");
      assertThat(replica.value(insert.formatted("bare", 3))).isEqualTo("t|0|a|6");
      assertThat(replica.value(insert.formatted("level", 4))).isEqualTo("t|7|a|8");
      assertThat(replica.value(insert.formatted("below", 4))).isEqualTo("t|7|a|8");
      assertThat(report.leftOut()).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aTableThatHasPartitionsJoinsItsNewParentWithThem() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE postings (day int, id int, ref int CHECK (ref > 0), PRIMARY KEY (day, id), UNIQUE (day, id, ref))
                  PARTITION BY LIST (day);
                CREATE INDEX ON postings (ref);
                CREATE TABLE loaded (LIKE postings INCLUDING CONSTRAINTS, PRIMARY KEY (day, id)) PARTITION BY LIST (id);
                CREATE TABLE first PARTITION OF loaded FOR VALUES IN (1); CREATE INDEX ON first (ref); INSERT INTO loaded VALUES (1, 1, 1);
                CREATE TABLE above (id int) PARTITION BY LIST (id); CREATE TABLE below PARTITION OF above DEFAULT PARTITION BY LIST (id)
                """)) {
      Database replica = replication.replica();
      promoteAfterUnread(
          replication,
          """
          ALTER TABLE postings ATTACH PARTITION loaded FOR VALUES IN (1); CREATE TABLE second PARTITION OF loaded FOR VALUES IN (2);
          ALTER TABLE above DETACH PARTITION below; ALTER TABLE below ATTACH PARTITION above DEFAULT
          """);

      assertThat(replica.rows("TABLE postings")).containsExactly("1|1|1");
      assertThat(
              Stream.of("1, 1, 2", "1, 2, 0", "1, 2, 2", "2, 2, 2")
                  .map(row -> refusal(replica, "INSERT INTO loaded VALUES (" + row + ")")))
          .containsExactly("23505", "23514", "", "23514");
      String indexes =
          "SELECT indrelid::regclass::text, indnatts, indisunique, indisvalid FROM pg_index"
              + " WHERE indrelid IN (SELECT relid FROM pg_partition_tree('postings')) ORDER BY 1, 3, indnatts";
      assertThat(replica.rows(indexes)).isEqualTo(replication.source().rows(indexes));
    }
  }

  /**
   * Two children are new, and two have changed their parents. A check fails if a promotion runs it
   * as Tidemark.
   */
  @SideBySide
  @Test
  void childrenThatWereNotReadInheritToo() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE ledger (id int PRIMARY KEY, v int NOT NULL CHECK (v > 0)); ALTER TABLE ledger OWNER TO pg_monitor;
                CREATE FUNCTION humble() RETURNS bool IMMUTABLE LANGUAGE plpgsql
                  AS 'BEGIN ASSERT current_user <> session_user OR current_setting(''application_name'') !~ ''promote''; RETURN true; END';
                ALTER FUNCTION humble OWNER TO pg_monitor; ALTER TABLE ledger ADD CONSTRAINT hers CHECK (humble());
                CREATE TABLE former (id int PRIMARY KEY, v int NOT NULL); CREATE TABLE moved (PRIMARY KEY (id)) INHERITS (former);
                CREATE TABLE above (id int); CREATE TABLE below () INHERITS (above)
                """)) {
      Database replica = replication.replica();
      PromotionReport report =
          promoteAfterUnread(
              replication,
              """
              CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger); CREATE TABLE older () INHERITS (past);
              ALTER TABLE moved NO INHERIT former;
              ALTER TABLE moved ADD CONSTRAINT hers CHECK (humble()), ADD CONSTRAINT ledger_v_check CHECK (v > 0), INHERIT ledger;
              ALTER TABLE below NO INHERIT above; ALTER TABLE above INHERIT below;
              INSERT INTO past VALUES (1, 1); INSERT INTO older VALUES (2, 1); INSERT INTO moved VALUES (3, 1); INSERT INTO above VALUES (4)
              """);

      assertThat(replica.rows("SELECT id FROM ledger"))
          .as(report::text)
          .containsExactlyInAnyOrder("1", "2", "3");
      assertThat(replica.rows("TABLE former")).isEmpty();
      assertThat(report.leftOut()).isEmpty();
      assertThat(replica.rows("TABLE below")).containsExactly("4");
      assertThat(
              Stream.of("5, 0", "5, NULL", "5, 1")
                  .map(row -> refusal(replica, "INSERT INTO older VALUES (" + row + ")")))
          .containsExactly("23514", "23502", "");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNewChildHasItsOwnNotNullAndItsParentsExpressions(int shards) throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18);
        Site site = Site.start(new Site.Layout(shards, 1, shards - 1, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          CREATE TABLE ledger (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, a int NOT NULL NO INHERIT,
            b int NOT NULL DEFAULT 5, twice int GENERATED ALWAYS AS (2 * b) STORED);
          CREATE TABLE sums (a int, b int, twice int GENERATED ALWAYS AS (2 * a) STORED) PARTITION BY LIST (a);
          CREATE TABLE other (id int GENERATED BY DEFAULT AS IDENTITY, v int NOT NULL); CREATE TABLE moved (id int, v int)
          """);
      try (Replication replication = Replication.between(source, site, same -> same)) {
        Database replica = site.copies().get(0).database();
        PromotionReport report =
            promoteAfterUnread(
                replication,
                site.copies().stream().map(Site.Server::database).toList(),
                """
                CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger); INSERT INTO past VALUES (100, NULL, 1);
                ALTER TABLE moved ALTER id SET NOT NULL, ALTER v SET NOT NULL, INHERIT other;
                CREATE TABLE turned (b int, a int, twice int GENERATED ALWAYS AS (2 * b) STORED);
                ALTER TABLE sums ATTACH PARTITION turned DEFAULT
                """,
                replication.replica().uri());

        replica.execute("INSERT INTO ledger (a) VALUES (1); INSERT INTO past VALUES (101)");
        replica.execute("UPDATE ledger SET b = b + 1; INSERT INTO other (v) VALUES (1)");
        assertThat(replica.rows("SELECT twice FROM ledger"))
            .as(report::text)
            .containsExactlyInAnyOrder("12", "4", "12");
        assertThat(
                Stream.of(
                        "ledger VALUES (9, NULL, 1)",
                        "ledger VALUES (9, 1, NULL)",
                        "past VALUES (9, 1, NULL)",
                        "moved VALUES (9, NULL)")
                    .map(row -> refusal(replica, "INSERT INTO " + row)))
            .containsOnly("23502");
        assertThat(replica.value("INSERT INTO turned VALUES (3, 1) RETURNING twice"))
            .isEqualTo("6");
      }
    }
  }

  @SideBySide
  @Test
  void aPolicyKeepsATypeThatIsSpeltLikeItsColumn() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE SCHEMA account; CREATE TYPE account.status AS ENUM ('on');
                CREATE TABLE account.account (id int PRIMARY KEY, status account.status);
                CREATE POLICY active ON account.account USING (status = 'on')
                """)) {
      promoteAfterUnread(replication, "ALTER TABLE account.account RENAME TO member");

      assertThat(replication.replica().rows("SELECT tablename FROM pg_policies"))
          .containsExactly("member");
    }
  }

  @SideBySide
  @Test
  void aTableThatHasLeftItsParentKeepsTheChecks() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE top (v int CHECK (v > 0), CONSTRAINT own CHECK (v <> 5) NO INHERIT);
                CREATE TABLE middle () INHERITS (top); CREATE TABLE gone () INHERITS (middle); CREATE TABLE below () INHERITS (gone);
                CREATE TABLE a (v int CHECK (v > 0)) PARTITION BY LIST (v); CREATE TABLE b (LIKE a INCLUDING ALL) PARTITION BY LIST (v);
                CREATE TABLE detached PARTITION OF a DEFAULT; CREATE TABLE moved PARTITION OF a FOR VALUES IN (0, 5)
                """)) {
      Database replica = replication.replica();
      PromotionReport report =
          promoteAfterUnread(
              replication,
              """
              ALTER TABLE gone NO INHERIT middle; ALTER TABLE a DETACH PARTITION detached;
              ALTER TABLE a DETACH PARTITION moved; ALTER TABLE b ATTACH PARTITION moved DEFAULT
              """);

      for (String table : List.of("gone", "below", "detached", "moved")) {
        assertThat(refusal(replica, "INSERT INTO " + table + " VALUES (0)"))
            .as(table)
            .isEqualTo("23514");
        replica.execute("INSERT INTO " + table + " VALUES (5)");
      }
      assertThat(report.leftOut()).isEmpty();
    }
  }

  /** The planner evaluates the checks of the tables that it finds below the one in a query. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noQueryRunsTheCheckOfAnotherRolesDescendant(boolean read) throws SQLException {
    String tables =
        """
        ; CREATE FUNCTION humble() RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN ASSERT current_user <> session_user OR current_setting(''application_name'') !~ ''promote''; RETURN true; END';
        ALTER FUNCTION humble OWNER TO pg_monitor;
        CREATE TABLE ledger (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY CHECK (humble()));
        CREATE TABLE first (id int NOT NULL, v int NOT NULL); CREATE TABLE second (id int CHECK (humble()));
        CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part (id int PRIMARY KEY CHECK (humble()));
        CREATE TABLE one PARTITION OF whole FOR VALUES IN (1); INSERT INTO whole VALUES (1);
        CREATE TABLE refers (id int PRIMARY KEY REFERENCES whole); INSERT INTO refers VALUES (1);
        CREATE TABLE refers_only (id int PRIMARY KEY REFERENCES ledger);
        CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE harmless (id int PRIMARY KEY CHECK (id > 0)); INSERT INTO harmless VALUES (1);
        CREATE VIEW between_them AS TABLE ledger;
        CREATE FUNCTION counted() RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM PUBLIC.LEDGER WHERE id > 0';
        CREATE MATERIALIZED VIEW of_view AS SELECT * FROM between_them WHERE id > 0;
        CREATE MATERIALIZED VIEW of_function AS SELECT counted();
        CREATE MATERIALIZED VIEW of_first AS SELECT * FROM first WHERE id > 0;
        CREATE MATERIALIZED VIEW of_whole AS SELECT * FROM whole WHERE id > 0;
        CREATE MATERIALIZED VIEW of_plain AS SELECT * FROM plain WHERE id > 0;
        CREATE MATERIALIZED VIEW hers AS SELECT * FROM ledger WHERE id > 0; GRANT SELECT ON ledger TO pg_monitor;
        """
            + Stream.of("child", "second", "part", "refers", "refers_only", "harmless", "hers")
                .map(table -> "ALTER TABLE " + table + " OWNER TO pg_monitor;")
                .collect(Collectors.joining());
    String joins =
        """
        ALTER TABLE child INHERIT ledger; CREATE TABLE of_both () INHERITS (first, second);
        ALTER TABLE whole ATTACH PARTITION part DEFAULT; ALTER TABLE harmless INHERIT plain
        """;
    try (Replication replication = Replication.of(SCHEMA + tables + (read ? joins : ""))) {
      PromotionReport report = promoteAfterUnread(replication, read ? "SELECT" : joins);

      assertThat(report.leftOut())
          .as(report::text)
          .allMatch(each -> each.why().contains("would run another role's code"));
      assertThat(whatIsLeftOut(report))
          .containsExactlyInAnyOrder(
              "the rows of public.of_view",
              "the rows of public.of_function",
              "the rows of public.of_first",
              "the rows of public.of_whole",
              "validating constraint refers_id_fkey on public.refers");
      assertThat(replication.replica().rows("TABLE of_plain")).containsExactly("1");
    }
  }

  /** The planner evaluates the predicates of a table's indexes for any query of it. */
  @SideBySide
  @Test
  void noFunctionRunsTheCodeOfAnotherRolesTableThatItReads() throws SQLException {
    String tables =
        """
        ; CREATE FUNCTION humble() RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN ASSERT current_user <> session_user OR current_setting(''application_name'') !~ ''promote''; RETURN true; END';
        CREATE TABLE parent (id int); GRANT SELECT ON parent TO pg_monitor;
        CREATE TABLE codes (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO codes VALUES (1); CREATE INDEX ON codes (id) WHERE humble();
        CREATE MATERIALIZED VIEW hers AS SELECT 1 AS id; CREATE INDEX ON hers (id) WHERE humble();
        ALTER FUNCTION humble OWNER TO pg_monitor; ALTER TABLE codes OWNER TO pg_monitor; ALTER TABLE hers OWNER TO pg_monitor;
        CREATE FUNCTION in_codes(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM public.codes)';
        CREATE FUNCTION in_parent(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM public.parent)';
        CREATE FUNCTION in_hers(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 IN (SELECT id FROM public.hers)';
        CREATE TABLE coded (id int PRIMARY KEY CHECK (in_codes(id))); INSERT INTO coded VALUES (1);
        CREATE TABLE above (id int PRIMARY KEY CHECK (in_parent(id))); INSERT INTO above VALUES (1);
        CREATE MATERIALIZED VIEW of_hers AS SELECT in_hers(1)
        """;
    try (Replication replication = Replication.of(SCHEMA + tables)) {
      PromotionReport report = promoteAfterUnread(replication, "SELECT");

      assertThat(report.leftOut())
          .as(report::text)
          .allMatch(each -> each.why().contains("would run another role's code"));
      assertThat(whatIsLeftOut(report)).containsExactly("the rows of public.of_hers");
    }
  }

  /** Two of the tables swap their names. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void queriesFollowTheirTablesToNewNames(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        SCHEMA,
        """
        CREATE TABLE loans (id int PRIMARY KEY); CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY);
        INSERT INTO loans VALUES (1); INSERT INTO a VALUES (2); INSERT INTO b VALUES (3);
        CREATE VIEW due AS SELECT loans.id, l AS whole, loans AS own FROM loans JOIN loans l USING (id);
        CREATE VIEW pair AS SELECT a.id AS x, b.id AS y, a.tableoid = 'a'::regclass AS same FROM a, ONLY b;
        CREATE MATERIALIZED VIEW total AS SELECT sum(loans.id) FROM loans, a;
        CREATE FUNCTION lent(int, loans) RETURNS int8 RETURN (SELECT count(*) FROM a, loans WHERE loans.id < a.id);
        CREATE RULE copy AS ON INSERT TO again DO INSERT INTO loans VALUES (new.id) ON CONFLICT (id) DO UPDATE SET id = loans.id + 10;
        CREATE POLICY known ON loans USING (EXISTS (SELECT FROM a WHERE a.id > loans.id))
        """);
    try (Pairing.Running running = pairing.start(source)) {
      Database replica = running.replication().replica();
      PromotionReport report =
          promoteAfterUnread(
              running.replication(),
              """
              ALTER TABLE loans RENAME TO "Credits"; CREATE TABLE loans (id int PRIMARY KEY);
              ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b
              """);

      assertThat(replica.rows("TABLE pair")).as(report::text).containsExactly("2|3|t");
      assertThat(replica.rows("TABLE due")).containsExactly("1|(1)|(1)");
      assertThat(replica.value("SELECT sum, lent(0, NULL) FROM total")).isEqualTo("1|1");
      replica.execute("INSERT INTO again VALUES (1)");
      assertThat(replica.rows("TABLE \"Credits\"")).containsExactly("11");
      assertThat(replica.value("SELECT qual FROM pg_policies WHERE policyname = 'known'"))
          .contains("FROM b", "b.id > \"Credits\".id");
    }
  }

  /** One table's bounds were given in another time zone, and stay as they were. */
  @SideBySide
  @Test
  void partitionsThatWereAttachedAgainHaveTheirNewBounds() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication
          .source()
          .execute(
              """
              CREATE TABLE postings (day int PRIMARY KEY) PARTITION BY RANGE (day);
              CREATE TABLE first PARTITION OF postings FOR VALUES FROM (0) TO (10) PARTITION BY HASH (day);
              CREATE TABLE whole PARTITION OF first FOR VALUES WITH (MODULUS 1, REMAINDER 0);
              CREATE TABLE rest PARTITION OF postings FOR VALUES FROM (10) TO (MAXVALUE);
              SET TimeZone = 'Asia/Kolkata'; CREATE TABLE logins (at timestamptz) PARTITION BY RANGE (at);
              CREATE TABLE untouched PARTITION OF logins FOR VALUES FROM ('2020-01-01') TO ('2020-01-02')
              """);
      Database replica = replication.replica();
      PromotionReport report =
          promoteAfterUnread(
              replication,
              """
              ALTER TABLE postings DETACH PARTITION rest; ALTER TABLE postings ATTACH PARTITION rest FOR VALUES FROM (20) TO (MAXVALUE);
              CREATE TABLE second PARTITION OF postings FOR VALUES FROM (10) TO (20);
              ALTER TABLE postings DETACH PARTITION first; ALTER TABLE postings ATTACH PARTITION first FOR VALUES FROM (-10) TO (10);
              INSERT INTO postings VALUES (-5), (15), (25)
              """);

      String bounds =
          "SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname IN ('first', 'second', 'rest', 'whole') ORDER BY 1";
      assertThat(replica.rows(bounds)).isEqualTo(replication.source().rows(bounds));
      assertThat(replica.rows("TABLE postings")).containsExactlyInAnyOrder("-5", "15", "25");
      assertThat(report.leftOut()).isEmpty();
      assertThat(refusal(replica, "INSERT INTO postings VALUES (-5)")).isEqualTo("23505");
      assertThat(replica.rows("SELECT FROM pg_index WHERE NOT indisvalid")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void keysAndIndexesFollowTheirColumnsToNewNames() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE postings (day int, id int, ref int, PRIMARY KEY (day, id), UNIQUE (day, ref)) PARTITION BY RANGE (day);
                CREATE TABLE first PARTITION OF postings FOR VALUES FROM (0) TO (10); INSERT INTO postings VALUES (1, 1, 1)
                """)) {
      promoteAfterUnread(
          replication,
          "ALTER TABLE postings RENAME day TO \"Booked\"; ALTER TABLE postings RENAME ref TO day");

      assertThat(
              Stream.of("1, 1, 2", "1, 2, 1", "10, 2, 2", "1, 2, 20")
                  .map(
                      row ->
                          refusal(
                              replication.replica(), "INSERT INTO postings VALUES (" + row + ")")))
          .containsExactly("23505", "23505", "23514", "");
    }
  }

  /** The new column is no number, so the sequence's last value cannot be looked for in it. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"", "ADD amount int, ADD holder text, ADD id text"})
  void soDoTheOtherDefinitionsThoughNewColumnsTakeTheOldNames(String additions)
      throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE accounts (id serial PRIMARY KEY, amount int DEFAULT 7 CHECK (amount > 0), holder text) PARTITION BY HASH (id);
                CREATE TABLE whole PARTITION OF accounts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
                ALTER TABLE whole ADD CHECK (amount < 100); ALTER TABLE accounts OWNER TO pg_monitor; ALTER TABLE whole OWNER TO pg_monitor;
                CREATE TABLE entries (account int REFERENCES accounts (id), twice int GENERATED ALWAYS AS (2 * account) STORED);
                ALTER TABLE entries OWNER TO pg_monitor;
                CREATE POLICY own ON accounts USING (holder = current_user); ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
                CREATE POLICY known ON entries USING (account IN (SELECT id FROM accounts WHERE amount > 1));
                GRANT SELECT (holder) ON accounts TO pg_signal_backend; CREATE VIEW amounts AS SELECT amount FROM accounts;
                CREATE TRIGGER same BEFORE UPDATE OF amount ON whole FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
                INSERT INTO accounts DEFAULT VALUES
                """)) {
      Database replica = replication.replica();
      promoteAfterUnread(
          replication,
          """
          ALTER TABLE accounts RENAME id TO number; ALTER TABLE accounts RENAME amount TO "Old amount";
          ALTER TABLE accounts RENAME holder TO owner; ALTER TABLE entries RENAME account TO debited;
          """
              + (additions.isEmpty()
                  ? ""
                  : "ALTER TABLE entries ADD account int; ALTER TABLE accounts " + additions));

      assertThat(promote(replication.cluster(), "--source-lost").leftOut()).isEmpty();
      String definitions =
          """
          SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype IN ('c', 'f') AND connamespace = 'public'::regnamespace
          UNION ALL SELECT qual FROM pg_policies WHERE schemaname = 'public'
          UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'same'
          UNION ALL SELECT concat_ws(' ', attname, attacl, pg_get_expr(adbin, adrelid))
            FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'accounts'::regclass
          UNION ALL SELECT pg_get_viewdef('amounts')
          """;
      assertThat(replica.rows(definitions))
          .containsExactlyInAnyOrderElementsOf(replication.source().rows(definitions));
      assertThat(replica.value("INSERT INTO entries (debited) VALUES (1) RETURNING twice"))
          .isEqualTo("2");
    }
  }

  @SideBySide
  @Test
  void aDroppedColumnPassesNothingToItsNamesake() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA + "; CREATE TABLE seats (place serial CHECK (place > 0), tier serial)")) {
      promoteAfterUnread(replication, "ALTER TABLE seats DROP place, DROP tier, ADD place int");

      assertThat(refusal(replication.replica(), "INSERT INTO seats VALUES (0)")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aNewPartitionWithARenamedColumnGetsEachIndexOnce() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + "; CREATE TABLE days (day int, id int, ref int, PRIMARY KEY (day, id), UNIQUE (day, ref)) PARTITION BY LIST (day)")) {
      promoteAfterUnread(
          replication,
          "ALTER TABLE days RENAME day TO booked; CREATE TABLE monday PARTITION OF days FOR VALUES IN (1)");

      assertThat(
              replication
                  .replica()
                  .rows(
                      "SELECT substring(indexdef FROM 'UNIQUE .* btree (.*)') FROM pg_indexes WHERE tablename = 'monday'"))
          .containsExactlyInAnyOrder("(booked, id)", "(booked, ref)");
    }
  }

  @SideBySide
  @Test
  void aDroppedTableIsNotSaidToBeUnreplicated() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      PromotionReport report = promoteAfterUnread(replication, "DROP TABLE again");

      assertThat(report.leftOut()).isEmpty();
    }
  }

  @SideBySide
  @Test
  void norIsADroppedParent() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TABLE orders (k int) PARTITION BY RANGE (k);
                CREATE TABLE low PARTITION OF orders DEFAULT PARTITION BY RANGE (k);
                CREATE TABLE lowest PARTITION OF low DEFAULT;
                CREATE TABLE stays (k int) PARTITION BY RANGE (k); CREATE TABLE goes PARTITION OF stays DEFAULT
                """)) {
      PromotionReport report = promoteAfterUnread(replication, "DROP TABLE orders, goes");

      assertThat(report.leftOut()).isEmpty();
      assertThat(replication.replica().rows("TABLE stays")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aBoundOfACompositeTypeComesWithItsCommit() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE TYPE stage AS (name text); CREATE TABLE orders (stage stage) PARTITION BY LIST (stage);
                CREATE TABLE pending PARTITION OF orders FOR VALUES IN ('(open)'); CREATE TABLE untouched PARTITION OF orders FOR VALUES IN ('(done)');
                INSERT INTO orders VALUES ('(open)'), ('(done)')
                """)) {
      PromotionReport report =
          promoteAfterUnread(
              replication,
              "ALTER TABLE orders DETACH PARTITION pending; ALTER TABLE orders ATTACH PARTITION pending FOR VALUES IN ('(open)', '(held)')");

      assertThat(report.leftOut()).isEmpty();
      assertThat(replication.replica().rows(BOUNDS)).isEqualTo(replication.source().rows(BOUNDS));
      assertThat(replication.replica().rows("TABLE orders"))
          .containsExactlyInAnyOrder("(open)", "(done)");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"TYPE stage AS ENUM ('open', 'held', 'done')", "DOMAIN stage AS text"})
  void boundsOfEnumsAndDomainsComeWithTheSchemaChange(String type) throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE %s; CREATE TABLE orders (stage stage) PARTITION BY LIST (stage);
                CREATE TABLE pending PARTITION OF orders FOR VALUES IN ('open')
                """
                    .formatted(type))) {
      PromotionReport report =
          promoteAfterUnread(
              replication,
              """
              ALTER TABLE orders DETACH PARTITION pending; ALTER TABLE orders ATTACH PARTITION pending FOR VALUES IN ('open', 'held');
              CREATE TABLE finished PARTITION OF orders FOR VALUES IN ('done'); INSERT INTO orders VALUES ('held'), ('done')
              """);

      assertThat(replication.replica().rows(BOUNDS)).isEqualTo(replication.source().rows(BOUNDS));
      assertThat(replication.replica().rows("TABLE orders"))
          .containsExactlyInAnyOrder("held", "done");
      assertThat(whatIsLeftOut(report)).noneMatch(what -> what.contains("bound"));
    }
  }

  @SideBySide
  @Test
  void aBoundIsNotTakenFromBeforeItsLabelWasRenamed() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + "; CREATE TYPE stage AS ENUM ('open', 'held'); CREATE TABLE orders (stage stage) PARTITION BY LIST (stage)")) {
      replication.catchUp();
      replication
          .source()
          .execute(
              "CREATE TABLE pending PARTITION OF orders FOR VALUES IN ('open')",
              "ALTER TYPE stage RENAME VALUE 'open' TO 'new'; ALTER TYPE stage RENAME VALUE 'held' TO 'open'");
      replication.catchUp();
      replication.awaitOpen();

      promote(replication.cluster());

      assertThat(replication.replica().rows(BOUNDS))
          .containsExactly("pending|FOR VALUES IN ('new')");
    }
  }

  @SideBySide
  @Test
  void aTableThatWasNotReadHasItsUniqueIndexes() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA + "; CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1")) {
      Database replica = replication.replica();
      PromotionReport report =
          promoteAfterUnread(
              replication,
              """
              CREATE TABLE fresh (id int PRIMARY KEY, ref int UNIQUE, name text, v int, gone int UNIQUE);
              CREATE UNIQUE INDEX ON fresh (lower(name)) WHERE v > 0; CREATE INDEX ON fresh (v);
              CREATE UNIQUE INDEX ON fresh (twice(v));
              ALTER TABLE fresh DROP CONSTRAINT fresh_gone_key; ALTER TABLE fresh RENAME ref TO reference;
              INSERT INTO fresh VALUES (1, 1, 'a', 1, 1)
              """);

      assertThat(
              Stream.of(
                      "1, 2, 'b', 2",
                      "2, 1, 'b', 2",
                      "2, 2, 'A', 2",
                      "2, 2, 'b', 1",
                      "2, 2, 'A', 0, 1")
                  .map(row -> refusal(replica, "INSERT INTO fresh VALUES (" + row + ")")))
          .containsExactly("23505", "23505", "23505", "23505", "");
      assertThat(replica.rows("SELECT FROM pg_indexes WHERE tablename = 'fresh'")).hasSize(5);
      assertThat(report.leftOut()).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aDeferrableConstraintThatWasNotReadIsNotMadeImmediate() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      PromotionReport report =
          promoteAfterUnread(
              replication,
              "CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE DEFERRABLE); INSERT INTO seats VALUES (1, 1), (2, 2)");

      assertThat(refusal(replication.replica(), "UPDATE seats SET place = 3 - place")).isEmpty();
      assertThat(refusal(replication.replica(), "UPDATE seats SET place = 1")).isEqualTo("23505");
      assertThat(report.leftOut()).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aNewPartitionThatTakesAnothersNameGetsItsOwnIndexes() throws SQLException {
    try (Replication replication =
        Replication.of(
            SCHEMA
                + """
                ; CREATE SCHEMA "Bank"; CREATE TABLE days (day int, id int, ref int, PRIMARY KEY (day, id), UNIQUE (day, ref))
                  PARTITION BY LIST (day);
                CREATE TABLE "Bank"."Today" PARTITION OF days FOR VALUES IN (1)
                """)) {
      promoteAfterUnread(
          replication,
          """
          ALTER TABLE "Bank"."Today" RENAME TO yesterday; CREATE TABLE "Bank"."Today" PARTITION OF days FOR VALUES IN (2);
          INSERT INTO days VALUES (2, 1, 1)
          """);

      assertThat(refusal(replication.replica(), "INSERT INTO days VALUES (2, 2, 1)"))
          .isEqualTo("23505");
    }
  }

  @SideBySide
  @Test
  void afterDdlThatCouldNotBePrintedTheOwnersWaitToo() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          CREATE ROLE "the clerk"; CREATE SCHEMA hers AUTHORIZATION "the clerk"; ALTER TABLE cards OWNER TO "the clerk"; SET ROLE "the clerk";
          CREATE DOMAIN hers.positive AS int CHECK (VALUE > 0); CREATE SEQUENCE hers.tickets;
          CREATE FUNCTION hers.twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
          CREATE TABLE hers.notes (id serial PRIMARY KEY, card int REFERENCES cards, v hers.positive UNIQUE);
          CREATE INDEX ON hers.notes (hers.twice(id)); INSERT INTO hers.notes (v) VALUES (1);
          CREATE MATERIALIZED VIEW hers.total AS SELECT count(*) FROM hers.notes; REVOKE DELETE ON hers.notes FROM "the clerk"
          """);
      Database replica = server.createDatabase("replica");
      try (Replication replication = Replication.between(source, replica)) {
        promoteAfterUnread(replication, UNKNOWN_DDL);

        for (String use :
            List.of("TABLE cards", "SELECT nextval('hers.tickets')", "DROP SCHEMA hers CASCADE")) {
          assertThat(refusal(replica, "SET ROLE \"the clerk\"; " + use)).as(use).isEqualTo("42501");
        }
        assertThat(refusal(replica, "INSERT INTO hers.notes (card) VALUES (2)")).isEqualTo("23503");
        assertThat(promote(replication.cluster(), "--source-lost", "--accept-old-grants").leftOut())
            .isEmpty();
        Promotions.assertSameSchema(replica, source);
        assertThat(replica.rows("SELECT FROM pg_roles WHERE rolname ~ 'stand_in'")).isEmpty();
      }
    }
  }

  /** The tables stay Tidemark's meanwhile, so her index's function must not exist yet. */
  @SideBySide
  @Test
  void alsoWithoutASuperuserOnTheReplica() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          CREATE ROLE clerk; CREATE ROLE plain LOGIN IN ROLE clerk; CREATE SCHEMA hers AUTHORIZATION clerk;
          ALTER TABLE cards OWNER TO clerk; SET ROLE clerk; CREATE DOMAIN hers.positive AS int CHECK (VALUE > 0);
          CREATE FUNCTION hers.twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
          CREATE TABLE hers.notes (id serial PRIMARY KEY, v hers.positive); INSERT INTO hers.notes DEFAULT VALUES;
          CREATE UNIQUE INDEX ON hers.notes (hers.twice(id))
          """);
      Database replica = server.createDatabase("replica");
      replica.execute("ALTER DATABASE replica OWNER TO plain");
      String plain = replica.uri().replace("postgres@", "plain@");
      try (Replication replication =
          Replication.between(
              source, replica, cluster -> cluster.set("replica", plain).accept("plain-role"))) {
        promoteAfterUnread(replication, UNKNOWN_DDL, plain);

        assertThat(refusal(replica, "SET ROLE clerk; TABLE cards")).isEqualTo("42501");
        assertThat(replica.rows("SELECT FROM pg_proc WHERE proname = 'twice'")).isEmpty();
        assertThat(replica.rows("TABLE cards")).containsExactly("1");
        promote(replication.cluster(), "--source-lost", "--accept-old-grants");
        String insert = "SET ROLE clerk; INSERT INTO hers.notes (v) VALUES (%d)";
        assertThat(refusal(replica, insert.formatted(1))).isEmpty();
        assertThat(refusal(replica, insert.formatted(0))).isEqualTo("23514");
        assertThat(replica.rows("SELECT FROM pg_indexes WHERE indexdef ~ 'twice'")).hasSize(1);
      }
    }
  }

  private static PromotionReport promoteAfterUnread(Replication replication, String statements)
      throws SQLException {
    return promoteAfterUnread(replication, statements, replication.replica().uri());
  }

  private static PromotionReport promoteAfterUnread(
      Replication replication, String statements, String uri) throws SQLException {
    return promoteAfterUnread(replication, List.of(replication.replica()), statements, uri);
  }

  private static PromotionReport promoteAfterUnread(
      Replication replication, List<Database> copies, String statements, String uri)
      throws SQLException {
    replication.catchUp();
    replication.source().execute("COMMENT ON TABLE cards IS 'This DDL is read in time'");
    copies.forEach(copy -> awaitDefinitions(replication, copy));
    return promoteAfter(replication, copies, () -> replication.source().execute(statements), uri);
  }

  private interface Ddl {
    void commit() throws SQLException;
  }

  private static PromotionReport promoteAfter(
      Replication replication, List<Database> copies, Ddl unread, String uri) throws SQLException {
    try (OpenTransaction first = lockDefinitions(copies.get(0));
        OpenTransaction last = lockDefinitions(copies.get(copies.size() - 1))) {
      unread.commit();
      replication.source().execute("INSERT INTO cards VALUES (1)");
      replication.catchUp();
      replication.run().kill();
      for (Database copy : copies) {
        copy.execute(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND application_name ~ '^tidemark '");
      }
      first.execute("COMMIT");
      last.execute("COMMIT");
    }
    return promote(replication.cluster(), "--source-lost", "--replica=" + uri);
  }

  private static OpenTransaction lockDefinitions(Database copy) throws SQLException {
    return OpenTransaction.on(copy, "BEGIN; LOCK tidemark.definitions IN SHARE MODE");
  }
}
