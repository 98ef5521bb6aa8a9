package tidemark.node.role.gate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;

/** The limit of in-step mode rests only on what a server is known to hold now. */
class SiteStateTest {
  @TempDir private Path folder;

  @Test
  void aCopyThatIsAwayOrBeingBuiltGetsNoFurtherThanTheSkew() throws IOException {
    SiteState site = site("replica = 'postgresql://db2/ledger'");
    CopyState copy = site.copies().get(0);
    connect(copy, 5000);
    site.published(at(5000));
    assertThat(site.limit(copy).lsn()).isEqualTo(new Lsn(5100));

    copy.failed("it does not answer");
    assertThat(site.limit(copy).lsn()).isEqualTo(new Lsn(100));

    // Its workers run on for a moment after the queues have begun to be held for it at the gate.
    connect(copy, 2000);
    copy.beginBuilding();
    copy.hold(checkpoint(9000));
    site.closingIn(at(9000));
    assertThat(site.limit(copy).lsn()).isEqualTo(new Lsn(100));
  }

  @Test
  void behindAHeadTheLowerOfTheCopyAndTheSiteCounts() throws IOException {
    SiteState site =
        site(
            """
            [sites.main]
            heads = ['postgresql://head/ledger']
            shards = [['postgresql://ahead/ledger', 'postgresql://behind/ledger']]
            """);
    connect(site.copies().get(0), 5050);
    connect(site.copies().get(1), 2000);
    site.published(at(5000));

    assertThat(site.limit(site.copies().get(0)).lsn()).isEqualTo(new Lsn(5100));
    assertThat(site.limit(site.copies().get(1)).lsn()).isEqualTo(new Lsn(2100));
  }

  private SiteState site(String settings) throws IOException {
    Path file = folder.resolve("tidemark.toml");
    Files.writeString(file, "source = 'postgresql://db1/ledger'\napply.skew = '100B'\n" + settings);
    Config config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    return new SiteState(config.sites().get(0), config.apply(), 1, Catalog.EMPTY);
  }

  private static void connect(CopyState copy, long lsn) throws IOException {
    copy.connected(0, checkpoint(lsn), Lsn.ZERO);
  }

  private static Checkpoint checkpoint(long lsn) {
    return new Checkpoint(at(lsn), List.of(0L), List.of(0L));
  }

  private static TimedLsn at(long lsn) {
    return new TimedLsn(new Lsn(lsn), lsn);
  }
}
