package tidemark.it.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.election.Quorum;
import tidemark.it.fixture.Replication;
import tidemark.lab.StartsEarly;
import tidemark.lab.bank.Bank;
import tidemark.lab.bank.BankLoad;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.Checker;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.workload.Workload;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.security.CertificateAuthority;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.ReplicatorIdentity;

/**
 * A cluster under the bank's load and the checker's reads, with unauthorized clients at every port.
 */
@StartsEarly
class StrangersTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ClusterShape SHAPE =
      ClusterShape.parse("3xcoordination,queue+capture+gate+apply");
  private static final byte[] SRVR = "srvr".getBytes(US_ASCII);
  private static final int NO_SUCH_LEDGER = 1;
  private static final int UNAUTHORIZED = 102;
  private static final int HUNG_UP = -1;
  private static final long LEDGER = 1L << 30;
  private static final int NOBODY = 65534;
  private static final String SETPRIV = "/usr/bin/setpriv";

  @TempDir Path elsewhere;

  private Config config;
  private NodeConfig worker;

  private interface Attack {
    void make(LocalCluster cluster) throws Exception;
  }

  @Test
  void withTlsOnlyMembersAreServedAndStrangersHarmNothing() throws Exception {
    replicate(
        true,
        cluster -> {
          CertificateFolder ours = new CertificateFolder(config.tls().orElseThrow());
          CertificateFolder theirs = new CertificateFolder(elsewhere);
          CertificateAuthority.complete(theirs, List.of());
          RawClient member = RawClient.withTls("a member", ours, Optional.of(ours.operator()));
          NodeConfig leader = leader(member);
          tryPorts(member, leader, true);
          tryPorts(RawClient.PLAIN, leader, false);
          tryPorts(RawClient.withTls("no certificate", ours, Optional.empty()), leader, false);
          tryPorts(
              RawClient.withTls("a foreigner", ours, Optional.of(theirs.operator())),
              leader,
              false);
          assertThat(smuggle(member)).isEqualTo(HUNG_UP);
          try (ConnectionFlood flood = new ConnectionFlood()) {
            flood.unfinished(worker.queuePort());
            flood(flood, leader);
            assertThat(read(member)).isEqualTo(NO_SUCH_LEDGER);
            electBehindIdleConnections(flood, cluster, member);
            await().atMost(TIMEOUT).until(() -> flood.open() == 0);
          }
        });
  }

  @Test
  void withoutTlsGarbageAndIdlersHarmNothing() throws Exception {
    replicate(
        false,
        cluster -> {
          try (ConnectionFlood flood = new ConnectionFlood()) {
            flood(flood, leader(RawClient.PLAIN));
            assertThat(read(RawClient.PLAIN)).isEqualTo(NO_SUCH_LEDGER);
          }
        });
  }

  @Test
  void withoutTlsOtherUsersOfTheMachineAreNotServed() throws Exception {
    assumeTrue(
        System.getProperty("user.name").equals("root") && Files.exists(Path.of(SETPRIV)),
        "only root can act as another user");
    replicate(
        false,
        cluster -> {
          NodeConfig leader = leader(RawClient.PLAIN);
          byte[] session = ByteBuffer.allocate(45).putInt(12, 5000).putInt(24, 16).array();
          ByteBuffer follower = ByteBuffer.allocate(40).putInt(11).putLong(0).putInt(20);
          // A server that is not in the list would be refused for any user.
          Quorum quorum =
              new Quorum(
                  config.membersWith(NodeConfig.Role.COORDINATION).stream()
                      .map(NodeConfig::name)
                      .toList());
          follower.putLong(quorum.ids().get(leader.name())).putInt(0x10000).putLong(0).putInt(-1);
          Map<Integer, byte[]> requests =
              Map.of(
                  worker.port(), statusRequest(),
                  worker.queuePort(), readRequest(),
                  leader.coordinationPort(), RawClient.framed(session),
                  leader.quorumPort(), follower.array());
          for (var request : requests.entrySet()) {
            assertThat(answers(NOBODY, request.getKey(), request.getValue())).isFalse();
            await().atMost(TIMEOUT).until(() -> answers(0, request.getKey(), request.getValue()));
          }
          // Netty reads what a client has left behind, even if it was told not to read.
          ByteBuffer entry = ByteBuffer.allocate(80).putInt(0x02010000).putLong(24, LEDGER);
          assertThat(send(NOBODY, worker.queuePort(), RawClient.framed(entry.array()), "true"))
              .isFalse();
          assertThat(answers(NOBODY, worker.queuePort(), readRequest())).isFalse();
          assertThat(read(RawClient.PLAIN)).isEqualTo(NO_SUCH_LEDGER);
          // A voter would be kept, without an answer.
          byte[] voter = ByteBuffer.allocate(8).putLong(99).array();
          assertThat(answers(NOBODY, leader.electionPort(), voter)).isFalse();
        });
  }

  /** Sends the request as that user. Returns whether a byte came before the other side hung up. */
  private static boolean answers(int user, int port, byte[] request) throws Exception {
    return send(user, port, request, "head -c 1");
  }

  /** Returns whether {@code reader}, a command that gets the answer, has printed anything. */
  private static boolean send(int user, int port, byte[] request, String reader) throws Exception {
    Process client =
        new ProcessBuilder(
                SETPRIV,
                "--reuid=" + user,
                "bash",
                "-c",
                "exec 3<>/dev/tcp/127.0.0.1/%d && cat >&3; exec %s <&3".formatted(port, reader))
            .start();
    try {
      try (OutputStream out = client.getOutputStream()) {
        out.write(request);
      }
      assertThat(client.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .as("port %d", port)
          .isTrue();
      return client.getInputStream().read() >= 0;
    } finally {
      client.destroyForcibly();
    }
  }

  private byte[] statusRequest() {
    return Bytes.concat(
        RawClient.framed(ReplicatorIdentity.of(config).introduction().encode()),
        RawClient.framed(new Message.StatusRequest().encode()));
  }

  private void replicate(boolean tls, Attack attack) throws Exception {
    try (Postgres server = Postgres.start();
        Bank bank =
            Bank.open(
                server.createDatabase("ledger"), BankLoad.of(4, 200, BankLoad.Keys.SKEWED, 100))) {
      Database replica = server.createDatabase("replica");
      LocalCluster.Builder wanted = LocalCluster.between(bank.uri(), replica).shape(SHAPE);
      try (LocalCluster cluster =
              (tls ? wanted.set("tls.dir", "certs") : wanted).channels(4).start();
          Checker checker =
              Checker.start(replica.uri(), bank.oracle(), Workload.load("bank").readers())) {
        config = cluster.config();
        worker = config.member("queue1");
        cluster.awaitReadable(TIMEOUT);
        bank.startLoad();
        attack.make(cluster);
        CheckReport report = checker.finish(bank.stopLoad(), TIMEOUT);
        assertThat(report.details()).as(cluster::logTails).isEmpty();
        assertThat(report.readsChecked()).isPositive();
        assertThat(cluster.status().get("channels")).hasSize(4);
        assertThat(cluster.nodes()).allMatch(ChildProcess::isAlive);
        if (tls) {
          destroy(cluster, bank.database());
        }
      }
    }
  }

  private static void destroy(LocalCluster cluster, Database source) {
    ChildProcess early = cluster.command("destroy", "--yes");
    assertThat(early.awaitExit(TIMEOUT)).isOne();
    assertThat(early.log()).contains("Tidemark is running");
    cluster.nodes().forEach(ChildProcess::kill);
    Replication.awaitUnreadSlot(source);
    ChildProcess destroy = cluster.command("destroy", "--yes");
    assertThat(destroy.awaitExit(TIMEOUT)).as(destroy::log).isZero();
    assertThat(source.rows("TABLE pg_event_trigger")).isEmpty();
  }

  private NodeConfig leader(RawClient caller) {
    List<NodeConfig> quorum = config.membersWith(NodeConfig.Role.COORDINATION);
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> quorum.stream().filter(peer -> leads(peer, caller)).findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  private static boolean leads(NodeConfig peer, RawClient caller) {
    try {
      return caller.ask(peer.coordinationPort(), SRVR).contains("Mode: leader");
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Speaks each port's own protocol. The same request with a node's certificate shows that the
   * request is valid.
   */
  private void tryPorts(RawClient caller, NodeConfig leader, boolean welcome) throws IOException {
    byte[] voter = ByteBuffer.allocate(8).putLong(99).array();
    byte[] line =
        "srvr\n".getBytes(US_ASCII); // TLS rejects nothing that is shorter than its record header.
    int wait = welcome ? 300 : 8000;
    assertThat(
            List.of(
                caller.ask(worker.port(), statusRequest()).contains("consistent_lsn"),
                !List.of(UNAUTHORIZED, HUNG_UP).contains(read(caller)),
                caller.ask(leader.coordinationPort(), line).contains("Mode:"),
                caller.isKept(leader.quorumPort(), new byte[5], wait),
                caller.isKept(leader.electionPort(), voter, wait)))
        .as("whether %s is served by gate, queue, coordination, quorum and election", caller)
        .containsOnly(welcome);
  }

  /** Asks the queue node for an entry, in the wire protocol that nodes use. Returns its code. */
  private int read(RawClient caller) throws IOException {
    return exchange(caller, new byte[0], readRequest());
  }

  /**
   * All but the last byte of the request is sent before TLS begins, as a forger on the path could.
   */
  private int smuggle(RawClient member) throws IOException {
    byte[] request = readRequest();
    return exchange(member, Arrays.copyOf(request, request.length - 1), new byte[] {0, 0, 0, 0});
  }

  private static byte[] readRequest() {
    return RawClient.framed(ByteBuffer.allocate(20).putInt(0x02020000).putLong(LEDGER).array());
  }

  private int exchange(RawClient caller, byte[] before, byte[] after) throws IOException {
    try (Socket plain = RawClient.connect(worker.queuePort())) {
      try {
        if (caller.tls().isPresent()) {
          ByteBuffer opening = ByteBuffer.allocate(RawClient.START_TLS.length + before.length);
          plain.getOutputStream().write(opening.put(RawClient.START_TLS).put(before).array());
          RawClient.frame(plain);
        }
        Socket socket = caller.upgrade(plain);
        socket.getOutputStream().write(after);
        return ByteBuffer.wrap(RawClient.frame(socket)).getInt(4);
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException e) {
        return HUNG_UP;
      }
    }
  }

  private void flood(ConnectionFlood flood, NodeConfig leader) {
    for (int port :
        List.of(
            worker.port(),
            worker.queuePort(),
            leader.coordinationPort(),
            leader.quorumPort(),
            leader.electionPort())) {
      flood.garbage(port);
      flood.idle(port, 300);
    }
    flood.unfinished(worker.port());
    flood.promises(leader.coordinationPort(), 0);
    flood.promises(leader.quorumPort(), 12);
  }

  /**
   * Restarted members must hear from the third, whose election port has a queue of idle
   * connections.
   */
  private void electBehindIdleConnections(
      ConnectionFlood flood, LocalCluster cluster, RawClient member) {
    assertThat(cluster.nodes()).allMatch(ChildProcess::isAlive);
    cluster.node("coordination2").kill();
    cluster.node("coordination3").kill();
    flood.idle(config.member("coordination1").electionPort(), 45);
    cluster.node("coordination2").restart();
    cluster.node("coordination3").restart();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                member
                    .ask(config.member("coordination2").coordinationPort(), SRVR)
                    .contains("Mode:"));
  }
}
