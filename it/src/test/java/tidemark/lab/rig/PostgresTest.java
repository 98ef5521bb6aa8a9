package tidemark.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PostgresTest {
  @ParameterizedTest
  @EnumSource(Postgres.Version.class)
  void keepsCommittedRowsThroughAKillAndAStop(Postgres.Version version) {
    try (Postgres server = Postgres.start(version, Map.of("work_mem", "7MB"))) {
      Database shop = server.createDatabase("shop");
      assertThat("V" + shop.value("SHOW server_version")).startsWith(version + ".");
      assertThat(shop.value("SHOW work_mem")).isEqualTo("7MB");
      assertThat(shop.value("SHOW fsync")).isEqualTo("on");
      shop.execute("CREATE TABLE t AS SELECT 42 AS n");

      server.kill();
      assertThatThrownBy(shop::connect).isInstanceOf(SQLException.class);
      server.restart();
      assertThat(server.log()).contains("automatic recovery in progress");
      server.stop();
      assertThat(server.log()).contains("database system is shut down");
      server.restart();

      assertThat(shop.rows("TABLE t")).containsExactly("42");
      assertThat(server.usage().cpuSeconds()).isPositive();
    }
  }

  @Test
  void aServerInANamespaceIsNotLocalAndLeavesNoInterfaceBehind() throws Exception {
    assumeTrue(NetworkNamespace.isAvailable(), "network namespaces need root and iproute2");
    String link;
    try (Postgres server =
        Postgres.start(Postgres.Version.DEFAULT, Postgres.Network.NAMESPACE, Map.of())) {
      link = "tidemark" + server.port();
      server.restart();
      String address = server.database("postgres").value("SELECT host(inet_server_addr())");

      assertThat(NetworkInterface.getByInetAddress(InetAddress.getByName(address))).isNull();
      assertThat(NetworkInterface.getByName(link).getMTU()).isEqualTo(1500);
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !Files.exists(Path.of("/sys/class/net", link)));
  }

  @Test
  void aPausedServerAnswersNothingAndIsStillCleanedUp() throws SQLException {
    Path folder;
    List<ProcessHandle> started;
    try (Postgres server = Postgres.start();
        Connection connection = server.database("postgres").connect()) {
      folder = server.dataFolder().getParent();
      // Other tests' processes are our children too. The server and its sweeper name the folder.
      started =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains(folder.toString()))
              .flatMap(child -> Stream.concat(Stream.of(child), child.descendants()))
              .toList();
      assertThat(started)
          .anyMatch(each -> each.info().commandLine().orElse("").contains("sweeper"))
          .anyMatch(each -> each.info().command().orElse("").endsWith("/postgres"));
      server.pause();
      assertThat(connection.isValid(1)).isFalse();
      server.resume();
      assertThat(server.database("postgres").value("SELECT 1")).isEqualTo("1");
      server.pause();
    }
    assertThat(folder).doesNotExist();
    assertThat(started).isNotEmpty().noneMatch(ProcessHandle::isAlive);
  }

  /** Both are copies of one template, and Tidemark tells clusters apart by this number. */
  @ParameterizedTest
  @EnumSource(Postgres.Version.class)
  void everyServerHasItsOwnSystemIdentifier(Postgres.Version version) {
    String identifier = "SELECT system_identifier FROM pg_control_system()";
    try (Postgres first = Postgres.start(version, Map.of());
        Postgres second = Postgres.start(version, Map.of())) {
      assertThat(first.database("postgres").value(identifier))
          .isNotEqualTo(second.database("postgres").value(identifier));
    }
  }

  @Test
  void aBadSettingIsReportedWithTheServersOwnWords() {
    assertThatThrownBy(() -> Postgres.start(Map.of("no_such_setting", "1")))
        .hasMessageContaining("unrecognized configuration parameter");
  }
}
