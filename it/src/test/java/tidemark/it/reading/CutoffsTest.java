package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Copies.awaitWrittenEarly;
import static tidemark.it.fixture.Copies.undoTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.Answers.answer;
import static tidemark.it.reading.Answers.asOf;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** Readers get the source's state at a named commit, or at a pin, while replication goes on. */
class CutoffsTest {
  private static final int ACCOUNTS = 40_000;
  private static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int8, note text);
      INSERT INTO accounts SELECT id, id, repeat('n', 200) FROM generate_series(1, %d) id;
      CREATE TABLE log (id int); INSERT INTO log VALUES (1), (1), (2);
      CREATE TABLE altered (id int PRIMARY KEY);
      CREATE FUNCTION rate() RETURNS int LANGUAGE sql AS 'SELECT 1';
      CREATE FUNCTION fee(int8) RETURNS int8 LANGUAGE plpgsql AS 'BEGIN RETURN $1 * rate(); END';
      CREATE VIEW fees AS SELECT fee(balance) FROM accounts; CREATE VIEW richest AS SELECT max(id) FROM accounts;
      CREATE FUNCTION kind(int) RETURNS int RETURN 1; CREATE FUNCTION kind(numeric) RETURNS int RETURN 2;
      CREATE FUNCTION computed(OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ra' || 'te()' INTO n; END $$;
      CREATE VIEW replaced AS SELECT max(id) FROM accounts
      """
          .formatted(ACCOUNTS);
  private static final String BOOKS =
      "SELECT concat_ws(' ', count(*), sum(id * balance), (SELECT array_agg(id ORDER BY id) FROM log)) FROM accounts";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void theBooksStayAsTheyWereUntilTheCutoffIsDropped(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source, cluster -> cluster.channels(4))) {
        Replication replication = running.replication();
        replication.catchUp();
        String monday = closeWithABatch(running, "monday");
        source.execute(
            "UPDATE accounts SET balance = 0 WHERE id < 9; DELETE FROM log WHERE id = 2");
        replication.catchUp();
        finish(replication.cluster().command("cutoff", "create", "tuesday"), 0);
        String tuesday = source.value(BOOKS);
        closeWithABatch(running, "undone");
        source.execute(
            "SELECT tidemark_cutoff.drop('undone')",
            "BEGIN; SAVEPOINT s; SELECT tidemark_cutoff.create('monday'); ROLLBACK TO s; TRUNCATE log; COMMIT",
            "UPDATE accounts SET id = -id WHERE id < 99",
            "ALTER TABLE altered ADD more int; GRANT SELECT ON richest TO PUBLIC; DROP FUNCTION kind(int)",
            "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql AS 'SELECT 2'",
            "CREATE OR REPLACE VIEW replaced AS SELECT min(id) AS max FROM accounts");
        replication.catchUp();
        replication.run().kill();
        replication.run().restart();
        // One version of each account for Monday, and of eight for Tuesday.
        awaitUndo(running, ACCOUNTS + 8);
        for (Database copy : running.copies()) {
          replication.awaitRows(
              copy,
              "SELECT FROM %s WHERE _tm_to >= 1::int8 << 62"
                  .formatted(undoTable(copy, "accounts")));
        }

        try (Connection reader = replication.replica().connect()) {
          assertThat(answer(reader, "PREPARE books AS " + BOOKS)).isEmpty();
          assertThat(answer(reader, "EXECUTE books")).isEqualTo(source.value(BOOKS));
          assertThat(answer(reader, asOf("monday") + "EXECUTE books")).isEqualTo(monday);
          assertThat(answer(reader, asOf("tuesday") + BOOKS)).isEqualTo(tuesday);
          assertThat(
                  answer(
                      reader,
                      "SELECT name FROM tidemark.cutoffs WHERE lsn = tidemark.consistent_lsn()"))
              .isEqualTo("tuesday");
          assertThat(answer(reader, "TABLE richest")).isEqualTo(Integer.toString(ACCOUNTS));
          for (String query :
              List.of(
                  "TABLE altered",
                  "TABLE replaced",
                  "TABLE fees",
                  "SELECT Fee(id) FROM log",
                  "SELECT computed() FROM log",
                  "SELECT kind(id) FROM log")) {
            assertThat(answer(reader, query)).as(query).isEqualTo("55000");
          }
          assertThat(answer(reader, "SET tidemark.allow_new_definitions = on; TABLE replaced"))
              .isEqualTo("1");
          assertThat(answer(reader, asOf("undone") + BOOKS)).isEqualTo("42704");
        }
        replication.awaitRows(
            replication.replica(),
            "SELECT name, state, bytes > 8e6 FROM tidemark.cutoffs",
            "monday|kept|f",
            "tuesday|kept|t");
        assertThat(
                json(finish(replication.cluster().command("cutoff", "list", "--json"), 0))
                    .findValuesAsText("name"))
            .containsExactly("monday", "tuesday");

        finish(replication.cluster().command("cutoff", "drop", "monday"), 0);
        source.execute(
            "SELECT tidemark_cutoff.drop('tuesday'), tidemark_cutoff.create('tuesday', '1 s')");
        replication.awaitRows(
            replication.replica(), "SELECT name, state FROM tidemark.cutoffs", "tuesday|expired");
        awaitUndo(running, 0);
        running
            .copies()
            .forEach(
                copy ->
                    replication.awaitRows(
                        copy,
                        "SELECT state FROM tidemark_data.tag_range UNION SELECT relname FROM pg_class WHERE relname ^@ '_tm_kept'"));
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "NEW_TO_OLD_SHARDS"})
  void aPinLastsWithItsSessionAndTheCapEndsWhatKeepsTooMuch(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(SCHEMA);
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.set("apply.cutoff-cap", "1MB"))) {
      Replication replication = running.replication();
      replication.catchUp();
      replication.assertSameAfter("ALTER TABLE log ADD just_before_the_pin int");
      try (Connection reader = replication.replica().connect()) {
        String pinned = source.value(BOOKS);
        assertThat(answer(reader, "SET default_transaction_read_only = on")).isEmpty();
        String pin = answer(reader, "SELECT tidemark.pin()");
        running
            .copies()
            .forEach(
                copy -> replication.awaitRows(copy, "SELECT name FROM tidemark_data.cutoff", pin));
        for (int round = 0; round < 5; round++) {
          source.execute("UPDATE accounts SET balance = balance + 1 WHERE id <= 10");
        }
        replication.catchUp();
        awaitUndo(running, 10);
        assertThat(answer(reader, BOOKS)).isEqualTo(pinned);
      }
      awaitUndo(running, 0);

      source.execute("SELECT tidemark_cutoff.create('large')", "UPDATE accounts SET balance = 0");
      replication.awaitRows(
          replication.replica(), "SELECT name, state FROM tidemark.cutoffs", "large|over cap");
      try (Connection reader = replication.replica().connect()) {
        assertThat(answer(reader, asOf("large") + BOOKS)).isEqualTo("55000");
        assertThat(answer(reader, asOf("0/2"))).isEqualTo("42704");
        // As on a head that is active again, before the gate has told the shards of its pins.
        String oldPin = "SELECT pg_advisory_lock_shared(tidemark.key_of_pin(2)); ";
        assertThat(answer(reader, oldPin + asOf("0/2"))).isEqualTo("55000");
      }
      awaitUndo(running, 0);
    }
  }

  @SideBySide
  @Test
  void theCommandNamesNoCommitThatLacksATableInItsResync() throws SQLException {
    try (Replication replication =
        Replication.of("CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (1)")) {
      replication.catchUp();
      replication.run().pause();
      createCutoffThatLacksLoans(replication.source());
      ChildProcess command;
      try (OpenTransaction writer =
          OpenTransaction.on(replication.source(), "BEGIN; UPDATE loans SET id = id + 1")) {
        replication.run().resume();
        command = replication.cluster().command("cutoff", "create", "eod");
        eventually(
            () -> assertThat(command.log()).containsAnyOf("waiting for a resync", "Created"));
        writer.execute("COMMIT");
      }
      finish(command, 0);

      try (Connection reader = replication.replica().connectAsReader()) {
        assertThat(answer(reader, asOf("eod") + "TABLE loans")).isEqualTo("3");
      }
      assertThat(finish(replication.cluster().command("cutoff", "list"), 0))
          .containsOnlyOnce("has neither their rows nor an export of them: public.loans")
          .doesNotContain("except in an export");
    }
  }

  @SideBySide
  @Test
  void theTablesThatACutoffLacksAreKnownThoughTheFirstCopyLags() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (1); CREATE TABLE log (id int)");
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication = Replication.between(source, site, cluster -> cluster)) {
      replication.catchUp();
      Copies.awaitFollowing(replication.cluster());
      Database first = site.copies().get(0).database();
      String storage = Copies.currentTable(first, "log");
      try (OpenTransaction stall =
          OpenTransaction.on(first, "BEGIN; LOCK " + storage + " IN SHARE MODE")) {
        source.execute("INSERT INTO log VALUES (1)");
        createCutoffThatLacksLoans(source);
        replication.awaitRows(replication.replica(), "SELECT name FROM tidemark.cutoffs", "inside");

        assertThat(finish(replication.cluster().command("cutoff", "list"), 0))
            .contains("has neither their rows nor an export of them: public.loans");
        assertThat(finish(replication.cluster().command("cutoff", "create", "eod"), 0))
            .contains("Created cut-off eod");
        stall.execute("ROLLBACK");
      }
    }
  }

  @SideBySide
  @Test
  void theSourceRefusesACutoffThatWouldLackATable() throws SQLException {
    try (Replication replication =
        Replication.withoutSuperuser(
            """
            CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (1);
            CREATE TABLE log (id int); INSERT INTO log VALUES (1);
            CREATE TABLE cards (id int PRIMARY KEY, number int NOT NULL); INSERT INTO cards VALUES (1, 2)
            """)) {
      replication.catchUp();
      Database source = replication.source();
      String close = "; SELECT tidemark_cutoff.create('eod')";
      String rewrite = "ALTER TABLE loans ALTER id TYPE int8 USING id + 1";
      for (String change :
          List.of(
              "CREATE TABLE closing AS TABLE loans; ALTER TABLE closing ADD PRIMARY KEY (id)",
              "SELECT * INTO closing FROM loans",
              "CREATE TABLE work AS TABLE loans; CREATE TABLE closing AS TABLE work; DROP TABLE work",
              "CREATE UNLOGGED TABLE closing AS TABLE loans; ALTER TABLE closing SET LOGGED",
              "ALTER TABLE log ADD PRIMARY KEY (id)",
              "ALTER TABLE log ADD n float8 DEFAULT random()",
              "ALTER TABLE cards DROP CONSTRAINT cards_pkey, ADD PRIMARY KEY (number)",
              rewrite)) {
        assertThat(refusal(source, change + close)).as(change).isEqualTo("55000");
        assertThat(refusal(source, close + ";" + change)).as("then " + change).isEqualTo("55000");
      }
      source.execute(
          """
          BEGIN; SAVEPOINT s; %s; ROLLBACK TO s;
          CREATE TEMP TABLE scratch AS TABLE loans; CREATE UNLOGGED TABLE work AS TABLE loans;
          CREATE TABLE gone AS TABLE loans; DROP TABLE gone; ALTER TABLE log ADD n int DEFAULT 2;
          CREATE TABLE closing AS TABLE loans WITH NO DATA; ALTER TABLE closing ADD PRIMARY KEY (id), ALTER id TYPE int8;
          INSERT INTO closing TABLE loans; ALTER TABLE closing ADD n int %s;
          CREATE TEMP TABLE report AS TABLE loans; ALTER TABLE cards ADD note text; COMMIT
          """
              .formatted(rewrite, close));
      replication.catchUp();
      try (Connection reader = replication.replica().connect()) {
        assertThat(answer(reader, asOf("eod") + "SELECT count(*) FROM closing, loans, log"))
            .isEqualTo("1");
      }

      // The source takes any new key for a reason to resync, until capture has read it.
      source.execute("ALTER TABLE cards DROP CONSTRAINT cards_pkey, ADD PRIMARY KEY (id)");
      eventually(() -> assertThat(refusal(source, "BEGIN" + close)).isEmpty());

      replication.run().kill();
      source.execute(rewrite);
      assertThat(refusal(source, close)).isEqualTo("55000");
      try (OpenTransaction writer =
          OpenTransaction.on(source, "BEGIN; UPDATE loans SET id = id + 1")) {
        replication.run().restart();
        replication.awaitRows(
            source, "SELECT last_value FROM pg_sequences WHERE sequencename = 'lost_rows'", "0");
        assertThat(refusal(source, close)).isEqualTo("55000");
        assertThat(finish(replication.cluster().command("cutoff", "create", "x", "--no-wait"), 1))
            .contains("would lack table public.loans");
        writer.execute("COMMIT");
      }
      replication.catchUp();
      source.execute(close);
      replication.catchUp();
      try (Connection reader = replication.replica().connect()) {
        assertThat(answer(reader, asOf("eod") + "TABLE loans")).isEqualTo("3");
        // As after a switchover to a server whose WAL is far behind.
        answer(reader, "BEGIN; UPDATE tidemark.lsn_offset SET bytes = 1::int8 << 56");
        String withOffset = answer(reader, asOf("eod"));
        assertThat(withOffset).startsWith("1000000/");
        assertThat(answer(reader, asOf(withOffset) + "TABLE loans")).isEqualTo("3");
      }
    }
  }

  @SideBySide
  @Test
  void creatingOneTakesAPrivilegeAndReadingOneGivesNoFormerRights() throws SQLException {
    try (Replication replication =
        Replication.of(
            """
            CREATE ROLE cutoff_clerk; CREATE TABLE staff (name name PRIMARY KEY); INSERT INTO staff VALUES ('cutoff_clerk');
            CREATE FUNCTION is_staff() RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN current_user IN (TABLE staff); END';
            CREATE FUNCTION is_odd(n int) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN n % 2 = 1; END';
            CREATE TABLE direct AS SELECT generate_series(1, 4) AS id;
            CREATE TABLE by_query AS TABLE direct; CREATE TABLE by_call AS TABLE direct; CREATE TABLE revoked AS TABLE direct;
            CREATE POLICY p ON direct USING (is_odd(id)); ALTER TABLE direct ENABLE ROW LEVEL SECURITY;
            CREATE POLICY p ON by_query USING (current_user IN (TABLE staff)); ALTER TABLE by_query ENABLE ROW LEVEL SECURITY;
            CREATE POLICY p ON by_call USING (is_staff()); ALTER TABLE by_call ENABLE ROW LEVEL SECURITY;
            GRANT SELECT ON ALL TABLES IN SCHEMA public TO cutoff_clerk
            """)) {
      replication.catchUp();
      Database source = replication.source();
      String create = "SET ROLE cutoff_clerk; SELECT tidemark_cutoff.create('%s')";
      source.execute("GRANT USAGE ON SCHEMA tidemark_cutoff TO cutoff_clerk");
      assertThat(refusal(source, create.formatted("eod"))).isEqualTo("42501");
      source.execute("GRANT EXECUTE ON FUNCTION tidemark_cutoff.create TO cutoff_clerk");
      assertThat(refusal(source, create.formatted("0/1"))).isEqualTo("22023");
      source.execute(create.formatted("eod"));
      source.execute(
          "DELETE FROM staff; DELETE FROM direct; REVOKE SELECT ON revoked FROM cutoff_clerk",
          "ALTER POLICY p ON direct USING (is_odd(id) AND id > 1)");
      replication.catchUp();

      try (Connection reader = replication.replica().connect()) {
        assertThat(answer(reader, asOf("eod") + "SELECT sum(id) FROM by_call")).isEqualTo("10");
        assertThat(answer(reader, "SET ROLE cutoff_clerk; SELECT sum(id) FROM direct"))
            .isEqualTo("3");
        for (String table : List.of("by_query", "by_call", "revoked")) {
          assertThat(answer(reader, "TABLE " + table)).as(table).isEqualTo("42501");
        }
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void aPromotionEndsTheirReadersAndGivesNewOnesNoLsn(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE books AS SELECT 1 AS n");
      try (Pairing.Running running = pairing.start(source, cluster -> cluster)) {
        Replication replication = running.replication();
        replication.catchUp();
        source.execute("SELECT tidemark_cutoff.create('eod')", "UPDATE books SET n = 2");
        replication.catchUp();
        Database replica = replication.replica();
        try (Connection atCutoff = replica.connect();
            Connection pinned = replica.connect();
            Connection atPresent = replica.connect()) {
          String inParallel =
              "SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')";
          assertThat(answer(atCutoff, asOf("eod") + inParallel + "; TABLE books")).isEqualTo("1");
          assertThat(answer(atCutoff, "SELECT tidemark.consistent_lsn()")).contains("/");
          assertThat(answer(pinned, "SELECT tidemark.pin()")).contains("/");
          assertThat(answer(atPresent, "TABLE books")).isEqualTo("2");

          finish(replication.cluster().command("promote", "--yes", "--without-cutoff=eod"), 0);

          assertThat(atCutoff.isValid(0)).isFalse();
          assertThat(pinned.isValid(0)).isFalse();
          assertThat(answer(atPresent, "SELECT tidemark.consistent_lsn()")).contains("/");
          assertThat(
                  answer(atPresent, "SET tidemark.as_of = eod; SELECT tidemark.consistent_lsn()"))
              .isEqualTo("55000");
        }
      }
    }
  }

  /** Returns the books at its commit. Its rows are written before that, under tags. */
  private static String closeWithABatch(Pairing.Running running, String name) throws SQLException {
    Database source = running.replication().source();
    try (OpenTransaction batch =
        OpenTransaction.on(
            source,
            "BEGIN; SELECT tidemark_cutoff.create('%s'); UPDATE accounts SET balance = balance + 7"
                .formatted(name))) {
      running.copies().forEach(copy -> awaitWrittenEarly(copy, "accounts"));
      batch.execute("COMMIT");
    }
    return source.value(BOOKS);
  }

  /** The source does not see what others commit after the call. The lock holds the resync off. */
  private static void createCutoffThatLacksLoans(Database source) throws SQLException {
    String rewrite =
        "BEGIN; ALTER TABLE loans ALTER id TYPE int8 USING id + 1; COMMIT AND CHAIN; LOCK loans";
    try (OpenTransaction closing =
            OpenTransaction.on(source, "BEGIN; SELECT tidemark_cutoff.create('inside')");
        OpenTransaction migration = OpenTransaction.on(source, rewrite)) {
      closing.execute("COMMIT");
      migration.execute("ROLLBACK");
    }
  }

  private static void awaitUndo(Pairing.Running running, int versions) {
    eventually(
        () ->
            assertThat(
                    running.copies().stream()
                        .map(
                            copy ->
                                copy.value("SELECT count(*) FROM " + undoTable(copy, "accounts")))
                        .mapToInt(Integer::parseInt)
                        .sum())
                .as(running.replication().cluster()::logTails)
                .isEqualTo(versions));
  }
}
