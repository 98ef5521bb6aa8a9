package tidemark.node.io.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.task.Scope;
import tidemark.node.role.PortBlock;

class GateLinksTest {
  /** Longer than the silence that ends a link which has been answered. */
  private static final long ADMISSION_MILLIS = 4500;

  private static final String CLUSTER =
      """
      source = "generator://localhost:1"
      replica = "postgresql://replica/db"
      [nodes.a]
      port = %d
      roles = ["coordination", "queue", "capture", "gate", "apply"]
      """;

  @Test
  @Timeout(60)
  void aGateThatIsSlowToAdmitEveryLinkIsReached(@TempDir Path folder) throws Exception {
    try (Scope scope = new Scope()) {
      String text = CLUSTER.formatted(scope.own(PortBlock.claim()).first());
      Path file = Files.writeString(folder.resolve("cluster.toml"), text);
      Config config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
      NodeLinkServer gate = new NodeLinkServer(config);
      gate.route(
          hello -> true,
          (serving, link, hello) -> {
            Thread.sleep(ADMISSION_MILLIS);
            link.send(new Message.Welcome(7, 1));
          });
      gate.open(scope, config.member("a"));
      CompletableFuture<Integer> term = new CompletableFuture<>();

      new GateLinks(
              new Message.ApplyHello("a", 1),
              (talking, link, welcome) -> term.complete(welcome.term()))
          .keep(scope, new LiveConfig(config, it -> it), "apply");

      assertThat(term.get()).isEqualTo(7);
    }
  }
}
