package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;

/** The status page, in a real browser, of a real replicator. */
class PageTest {
  private static final String HOSTILE = "<img src=x onerror=alert(1)></text><script>&amp;'";
  private static final String WITH_PROBLEM = "#bars .has-problem";

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {40, 1000})
  void showsWhichChannelHoldsTheOthersBack(int channels) throws IOException {
    Database source = Servers.newDatabase();
    String table = '"' + HOSTILE + '"';
    source.execute(
        "CREATE TABLE %s (id int PRIMARY KEY, v int)".formatted(table),
        "INSERT INTO %s SELECT generate_series(1, 2000), 0".formatted(table));
    try (Browser browser = new Browser();
        Postgres server = Postgres.start();
        Replication replication =
            Replication.between(
                source, server.createDatabase("replica"), cluster -> cluster.channels(channels))) {
      replication.catchUp();
      browser.open(replication.cluster().page("run"));
      eventually(() -> assertThat(browser.text("#state")).isEqualTo("following"));
      assertThat(browser.text("#position")).matches("Consistent at \\w+/\\w+, .* behind\\.");
      assertThat(browser.texts("#bars .channel")).hasSize(channels);

      try (ReplicaLock lock = ReplicaLock.onRow(replication.replica(), ".*", 7)) {
        source.execute("UPDATE %s SET v = 1".formatted(table));
        eventually(() -> assertShowsTheStall(browser, lock));
        browser.screenshot("page-" + channels);
      }
      assertThat(browser.texts("main img, main script, #answer img, #answer script")).isEmpty();
      assertThat(browser.scrollsSideways()).isFalse();
      assertThat(browser.errors()).isEmpty();
      eventually(() -> assertThat(browser.text("#state")).isEqualTo("following"));

      replication.run().kill();
      eventually(() -> assertThat(browser.text("#state")).isEqualTo("unreachable"));
      assertThat(browser.text("#position")).doesNotContain("Consistent");
    }
  }

  private static void assertShowsTheStall(Browser browser, ReplicaLock lock) {
    assertThat(browser.texts(WITH_PROBLEM)).hasSize(1);
    String channel = browser.text("#bars text.flag");
    assertThat(browser.text("#reason"))
        .startsWith("Waiting for " + channel + " (public." + HOSTILE + ")")
        .contains("lock held by pid " + lock.pid());
    assertThat(browser.text("#stages .awaited")).startsWith("Apply");
    assertThat(browser.text("#channels tr:nth-child(2)")).contains(HOSTILE, "pid " + lock.pid());
    assertThat(browser.text("#nodes")).contains("gate (leads)");
    assertThat(browser.texts("#trends canvas")).hasSize(3);

    double consistent = browser.measure("#bars .consistent line", "top");
    double gate = browser.measure("#bars .gate line", "top");
    assertThat(consistent - gate).isGreaterThan(100);
    assertThat(browser.measure(WITH_PROBLEM + " .resolved", "top"))
        .isCloseTo(consistent, within(2.0));
    assertThat(browser.measure("#bars .channel .resolved", "top")).isCloseTo(gate, within(10.0));
    assertThat(browser.measure(WITH_PROBLEM, "width")).isGreaterThan(3.5);

    browser.pointAt(WITH_PROBLEM);
    assertThat(browser.text("#tip")).startsWithIgnoringCase(channel + " ").contains(HOSTILE);
  }
}
