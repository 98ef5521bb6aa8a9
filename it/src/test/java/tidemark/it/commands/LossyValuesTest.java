package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.commands.Verifications.differences;
import static tidemark.it.commands.Verifications.outcome;
import static tidemark.it.commands.Verifications.verify;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;

/** Types that print less than they store. */
class LossyValuesTest {
  private static final String MESSAGE = "E'<?xml version=\"1.0\" encoding=\"UTF-8\"?>\\n<a>é</a>'";

  private static final String SCHEMA =
      """
      CREATE TABLE messages (id int PRIMARY KEY, doc xml, docs xml[]);
      INSERT INTO messages VALUES (1, %1$s, ARRAY[%1$s, NULL]::xml[]), (2, E'\\n\\n<a/>', NULL);
      ALTER TABLE messages OWNER TO pg_monitor;
      CREATE TABLE trusted (id int PRIMARY KEY, doc xml); INSERT INTO trusted VALUES (1, %1$s);
      CREATE TABLE loose (doc xml); INSERT INTO loose VALUES (%1$s), (E'\\n\\n<a/>');
      CREATE EXTENSION seg; CREATE DOMAIN page AS xml;
      CREATE TABLE others (q tsquery, s seg[], p page, t text)
      """
          .formatted(MESSAGE);

  @SideBySide
  @Test
  void aSyncKeepsXmlAsItIsStoredAndVerifyNamesWhatTheStreamHasLost() {
    try (Replication replication = Replication.accepting(Schemas.INEXACT_TYPES, SCHEMA)) {
      replication.awaitOpen();
      String stored = "SELECT concat(id, doc::text, docs::text[]) FROM messages ORDER BY id";
      assertThat(replication.replica().rows(stored)).isEqualTo(replication.source().rows(stored));

      // Later changes still find the rows, with a key and without.
      replication
          .source()
          .execute("UPDATE messages SET id = 3, doc = '<b/>' WHERE id = 2; DELETE FROM loose");
      replication.assertSame();
      assertThat(outcome(replication.cluster().command("verify"), 1))
          .contains(
              "No difference was found, but not all could be checked",
              "column q of public.others",
              "column s of",
              "column p of")
          .doesNotContain("column t of", "column doc");
      outcome(replication.cluster().command("verify", "--rows"), 0);

      replication
          .source()
          .execute("INSERT INTO messages VALUES (4, %1$s, ARRAY[%1$s]::xml[])".formatted(MESSAGE));
      assertThat(differences(verify(replication, 1)))
          .containsExactly("public.messages changed replica {\"id\":\"4\"} [\"doc\",\"docs\"] 1");
    }
  }

  @SideBySide
  @Test
  void checkRefusesThemWithTheLineThatAcceptsThem() {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Scratch scratch = Scratch.create("lossy")) {
      List<String> arguments =
          List.of("check", "--source", source.uri(), "--replica", Servers.newDatabase().uri());
      assertThat(outcome(Commands.start(scratch, "check", arguments), 2))
          .contains(
              "cannot replicate table public.messages",
              "loses its declaration",
              "accept = [\"type:public.seg\", \"type:tsquery\", \"type:xml\"]");
    }
  }
}
