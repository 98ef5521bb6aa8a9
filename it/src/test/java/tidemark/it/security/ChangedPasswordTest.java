package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.io.replica.versions.head.ShardPasswords;

class ChangedPasswordTest {
  @Test
  void aHeadGetsAShardsNewPasswordWithoutARestart(@TempDir Path folder) throws IOException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE notes (k int PRIMARY KEY)");
    Path file = Files.writeString(folder.resolve("pgpass"), "*:*:*:tm:first\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer)) {
      Database head = site.heads().get(0).database();
      Database shard = site.copies().get(0).database();
      shard.execute(
          "CREATE ROLE tm LOGIN SUPERUSER PASSWORD 'first'",
          "COPY (VALUES ('local all all trust'), ('host all postgres all trust'), ('host all all all scram-sha-256')) TO '%s'"
              .formatted(shard.value("SHOW hba_file")),
          "SELECT pg_reload_conf()");
      String uri = shard.uri().replace("postgres@", "tm@") + "?passfile=" + file;
      try (Replication replication =
          Replication.between(
              source, site, cluster -> cluster.set("sites.main.shards", "[[\"" + uri + "\"]]"))) {
        replication.assertSame();
        awaitFollowing(replication.cluster());

        Files.writeString(file, "*:*:*:tm:second\n");
        shard.execute("ALTER ROLE tm PASSWORD 'second'");

        eventually(() -> assertThat(refusal(head, "TABLE notes")).isEmpty());
        replication.assertSameAfter("INSERT INTO notes VALUES (1)");

        // As if the head had been pointed at this copy while the file was wrong.
        long token = Long.parseLong(head.value("SELECT gate_token FROM tidemark.consistent"));
        Path other = Files.copy(file, folder.resolve("other"), StandardCopyOption.COPY_ATTRIBUTES);
        Copy copy = replication.cluster().config().copies().get(0);
        DatabaseUri withOther = DatabaseUri.parse(uri.replace(file.toString(), other.toString()));
        ShardPasswords passwords =
            new ShardPasswords(
                DatabaseUri.parse(head.uri()),
                List.of(new Copy(copy.name(), copy.shard(), 0, withOther, true)));
        Files.writeString(other, "*:*:*:tm:wrong\n");
        passwords.passOnChanges(token);
        head.execute(
            "ALTER USER MAPPING FOR postgres SERVER tidemark_0 OPTIONS (SET password 'wrong')");
        Files.writeString(other, "*:*:*:tm:second\n");
        passwords.passOnChanges(token);
        assertThat(head.rows("SELECT umoptions FROM pg_user_mappings"))
            .noneMatch(row -> row.contains("wrong"));
      }
    }
  }
}
