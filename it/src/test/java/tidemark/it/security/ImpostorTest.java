package tidemark.it.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.node.base.config.NodeConfig;

/** A cluster has no TLS, and another user of the machine listens on whichever port is free. */
class ImpostorTest {
  private static final String SETPRIV = "/usr/bin/setpriv";

  /** After a line on its input, it prints the port of each connection, and whether a byte came. */
  private static final String IMPOSTOR =
      """
      import java.io.IOException;
      import java.net.*;
      import java.util.concurrent.locks.LockSupport;

      class Impostor {
        public static void main(String[] ports) throws IOException {
          System.out.println("ready");
          System.in.read();
          for (String port : ports) {
            new Thread(() -> listen(Integer.parseInt(port))).start();
          }
          System.out.println("listening");
        }

        static void listen(int port) {
          for (; ; LockSupport.parkNanos(10_000_000)) {
            try (ServerSocket server = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
              while (true) {
                Socket caller = server.accept();
                new Thread(() -> System.out.println(port + (isTold(caller) ? " told" : " shunned"))).start();
              }
            } catch (IOException taken) {
            }
          }
        }

        static boolean isTold(Socket caller) {
          try (caller) {
            return caller.getInputStream().read() >= 0;
          } catch (IOException reset) {
            return false;
          }
        }
      }
      """;

  @Test
  void noNodeSendsAByteToAnotherUserInThePlaceOfAPeer(@TempDir Path folder) throws IOException {
    assumeTrue(
        System.getProperty("user.name").equals("root") && Files.exists(Path.of(SETPRIV)),
        "only root can act as another user");
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (id serial PRIMARY KEY)");
    ClusterShape shape = ClusterShape.parse("3xcoordination+queue,capture+gate+apply");
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), it -> it.shape(shape))) {
      replication.assertSameAfter("INSERT INTO items DEFAULT VALUES");
      eventually(
          () ->
              assertThat(replication.cluster().status().get("nodes"))
                  .filteredOn(node -> node.get("name").asText().startsWith("queue"))
                  .hasSize(3)
                  .allMatch(node -> node.get("safe_to_stop").asBoolean()));
      List<NodeConfig> members = replication.cluster().config().membersWith(NodeConfig.Role.QUEUE);
      Path output = folder.resolve("output");
      Process impostor = start(folder, members).redirectOutput(output.toFile()).start();
      try {
        eventually(() -> assertThat(output).content().contains("ready"));
        NodeConfig leader = leaderOf(members);
        impostor.getOutputStream().close();
        eventually(() -> assertThat(output).content().contains("listening"));

        replication.cluster().node(leader.name()).kill();

        eventually(
            () ->
                assertThat(output)
                    .content()
                    .contains(
                        leader.coordinationPort() + " ",
                        leader.electionPort() + " ",
                        leader.queuePort() + " ")
                    .containsAnyOf(
                        members.stream().map(it -> it.quorumPort() + " ").toArray(String[]::new)));
        assertThat(Files.readAllLines(output)).noneMatch(line -> line.endsWith("told"));
      } finally {
        impostor.destroyForcibly();
      }
      replication.assertSameAfter("INSERT INTO items DEFAULT VALUES");
    }
  }

  private static ProcessBuilder start(Path folder, List<NodeConfig> members) throws IOException {
    Path program = Files.writeString(folder.resolve("Impostor.java"), IMPOSTOR);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rw-r--r--"));
    String java = System.getProperty("java.home") + "/bin/java";
    List<String> command =
        new ArrayList<>(
            List.of(SETPRIV, "--reuid=65534", java, "-XX:-UsePerfData", "Impostor.java"));
    for (NodeConfig it : members) {
      List.of(it.coordinationPort(), it.electionPort(), it.quorumPort(), it.queuePort())
          .forEach(port -> command.add(port.toString()));
    }
    return new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
  }

  private static NodeConfig leaderOf(List<NodeConfig> members) {
    return await()
        .atMost(Replication.TIMEOUT)
        .until(() -> members.stream().filter(ImpostorTest::leads).findAny(), Optional::isPresent)
        .orElseThrow();
  }

  private static boolean leads(NodeConfig member) {
    try {
      return RawClient.PLAIN
          .ask(member.coordinationPort(), "srvr".getBytes(US_ASCII))
          .contains("Mode: leader");
    } catch (IOException e) {
      return false;
    }
  }
}
