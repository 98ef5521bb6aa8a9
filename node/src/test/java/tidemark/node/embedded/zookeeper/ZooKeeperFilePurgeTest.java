package tidemark.node.embedded.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperFilePurgeTest {
  @Test
  void threeWholeSnapshotsStayWithTheLogsThatLeadOnFromThem(@TempDir Path folder)
      throws IOException {
    for (String zxid : List.of("10", "20", "30", "40")) {
      new FileSnap(folder.toFile())
          .serialize(new DataTree(), Map.of(), folder.resolve("snapshot." + zxid).toFile(), false);
    }
    for (String name : List.of("snapshot.50", "log.1", "log.1a", "log.2a", "currentEpoch")) {
      Files.createFile(folder.resolve(name));
    }

    ZooKeeperFilePurge.purge(folder);

    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder(
            "snapshot.20",
            "snapshot.30",
            "snapshot.40",
            "snapshot.50",
            "log.1a",
            "log.2a",
            "currentEpoch");
  }
}
