package tidemark.node.role.demotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.queue.LedgerClient;

class TimedServersTest {
  @TempDir Path folder;

  @Test
  void capturesAreComparedByWhetherTheyReachTheBookies() throws Exception {
    try (Scope scope = new Scope()) {
      ServerSocket bookie = scope.own(new ServerSocket(0, 5, InetAddress.getLoopbackAddress()));
      Task question = questionTo(bookie, scope);

      question.run();
      bookie.close();

      assertThatThrownBy(question::run).isInstanceOf(IOException.class);
    }
  }

  /** A tiny window stands for a link that loses large packets. */
  @Test
  void aBookieThatAcceptsAConnectionButNoRequestIsNotReached() throws Exception {
    try (Scope scope = new Scope()) {
      ServerSocket bookie = scope.own(new ServerSocket());
      bookie.setReceiveBufferSize(1);
      bookie.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

      assertThatThrownBy(questionTo(bookie, scope)::run).hasMessageContaining("no data");
    }
  }

  private Task questionTo(ServerSocket bookie, Scope scope) throws Exception {
    String text =
        """
        source = "postgresql://ledger/bank"
        replica = "postgresql://far/bank"
        nodes.q = { host = "127.0.0.1", port = %d, data-dir = "q", roles = ["coordination", "queue", "gate", "apply"] }
        nodes.c1 = { host = "127.0.0.1", port = 7110, data-dir = "c1", roles = ["capture"] }
        nodes.c2 = { host = "127.0.0.1", port = 7120, data-dir = "c2", roles = ["capture"] }
        """
            .formatted(bookie.getLocalPort() - 1);
    Path file = Files.writeString(folder.resolve("cluster.toml"), text);
    Config config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    TimedServers servers = new TimedServers(config);
    assertThat(servers.timedBy("c1")).contains(TimedServers.QUEUES);
    LedgerClient ledgers = scope.own(new LedgerClient(config, /* zooKeeper= */ null));
    return servers.named(TimedServers.QUEUES, ledgers).connect(scope);
  }
}
