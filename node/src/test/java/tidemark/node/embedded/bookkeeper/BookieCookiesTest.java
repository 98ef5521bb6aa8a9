package tidemark.node.embedded.bookkeeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.bookkeeper.bookie.Cookie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookieCookiesTest {
  @Test
  void aDirectoryThatWasMovedFromAnyPathIsSaidToBe(@TempDir Path folder) throws IOException {
    Path current = Files.createDirectories(folder.resolve("journal").resolve("current"));
    Cookie.newBuilder()
        .setBookieId("bookie")
        .setJournalDirs("/srv/o'données/journal")
        .setLedgerDirs("1\t/srv/o'données/ledgers")
        .build()
        .writeToDirectory(current.toFile());

    assertThatThrownBy(() -> BookieCookies.checkNotMoved(folder))
        .hasMessageContaining("has been moved");
  }
}
