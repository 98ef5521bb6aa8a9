package tidemark.it.reading;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

class HeadPowerLossTest {
  /** Until a checkpoint, the initial fork of an unlogged sequence has not reached the disk. */
  @Test
  void aNewHeadOpensAgainWithoutWhatWasNeverSynced() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(Sharded.ITEMS);
    Map<String, String> settings = Map.of("shared_buffers", "32MB", "checkpoint_timeout", "1h");
    Site site = Site.start(new Site.Layout(1, 1, 1, false), () -> Postgres.start(settings));
    try (Sharded sharded = Sharded.of(source, site, cluster -> cluster)) {
      sharded.replication().assertSame();
      Postgres head = site.heads().get(0).postgres();
      List<String> unsynced =
          sharded
              .head()
              .rows(
                  "SELECT pg_relation_filepath(oid) || '_init' FROM pg_class WHERE relkind = 'S' AND relpersistence = 'u'");
      head.halt();
      for (String file : unsynced) {
        Files.write(head.dataFolder().resolve(file), new byte[8192]);
      }
      head.restart();
      sharded.replication().assertSameAfter("UPDATE items SET v = 1");
    }
  }
}
