package tidemark.node.base.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Problem;
import tidemark.node.Json;

class TopologyTest {
  private static final String FIRST =
      "source = 'postgresql://u:secret-a@a/d'\nreplica = 'postgresql://u:secret-b@b/d'\n";
  private static final String EAST = "sites.east.replica = 'postgresql://u:secret-c@c/d'\n";

  @TempDir Path folder;

  @Test
  void theRecordHasNoPasswordAndEachProcessUsesItsOwn() throws IOException {
    Topology added = after(reload(file(FIRST), FIRST + EAST));

    assertThat(Json.write(added)).doesNotContain("secret");
    assertThat(passwords(added.applyTo(file(FIRST)))).containsExactly("secret-b", "");
    assertThat(passwords(added.applyTo(file(FIRST), file((FIRST + EAST).replace("secret", "new")))))
        .containsExactly("new-b", "new-c");
  }

  @Test
  void aRetiredSiteReturnsOnlyOnceItIsEmptiedAndThenComesLast() throws IOException {
    Config both = file(FIRST + EAST);
    Config left =
        after(TopologyEdit.retiring(both, both.site("replica"), both.site("east"))).applyTo(both);

    assertThat(reload(left, FIRST + EAST).lines()).isEmpty();
    Topology again = after(TopologyEdit.toFile(left, both, site -> true));
    assertThat(again.sites()).map(Site::name).containsExactly("east", "replica");
    assertThat(again.retired()).isEmpty();
    assertThat(again.isLaterThan(left.topology())).isTrue();
  }

  @Test
  void theFormerSourceCanBeRetiredAfterASwitchoverThatTheFileDoesNotShow() throws IOException {
    Config asWritten = file(FIRST + EAST);
    Direction switched = Direction.of(asWritten, 1).exchanging("replica", 2);
    Config now = switched.applyTo(asWritten);
    Topology retired = after(TopologyEdit.retiring(now, now.site("replica"), now.site("east")));

    Config restarted = switched.applyTo(retired.applyTo(asWritten));

    assertThat(restarted.source()).isEqualTo(asWritten.replica());
    assertThat(restarted.sites()).containsExactly(asWritten.site("east"));
  }

  @Test
  void neitherASitesShardsNorADatabasesPlaceCanChange() throws IOException {
    Config both = file(FIRST + EAST);
    String sharded =
        "sites.east.heads = ['postgresql://h/d']\nsites.east.shards = [['postgresql://x/d'], ['postgresql://y/d']]\n";

    assertThat(reload(both, FIRST + sharded).problems())
        .map(Problem::message)
        .containsExactly("the shards of site east cannot change");
    assertThat(reload(both, FIRST + EAST.replace("@c/", "@a/")).problems())
        .map(Problem::message)
        .containsExactly("a:5432/d cannot become site east");
  }

  private TopologyEdit reload(Config before, String text) throws IOException {
    return TopologyEdit.toFile(before, file(text), site -> false);
  }

  /** As it is stored and read back, by a clock that stands still. */
  private static Topology after(TopologyEdit edit) {
    return Json.read(
        Json.write(edit.before().topology().followedBy(edit.before(), edit.after(), 1)),
        Topology.class);
  }

  private static List<String> passwords(Config config) {
    return config.servers().stream()
        .map(uri -> uri.keywords().getOrDefault("password", ""))
        .toList();
  }

  private Config file(String text) throws IOException {
    return ConfigFile.read(
        Optional.of(Files.writeString(folder.resolve("t.toml"), text)), ConfigFile.Flags.NONE);
  }
}
