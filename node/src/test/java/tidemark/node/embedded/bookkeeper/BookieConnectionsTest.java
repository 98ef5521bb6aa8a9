package tidemark.node.embedded.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.common.util.OrderedScheduler;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.junit.jupiter.api.Test;
import tidemark.node.base.task.Scope;

/** Public, because BookKeeper instantiates its nested class by name. */
public class BookieConnectionsTest {
  /** Makes the client ask for TLS. No connection gets as far as the handshake. */
  public static final class AnyTls implements SecurityHandlerFactory {
    @Override
    public String getHandlerName() {
      return "tls";
    }

    @Override
    @SuppressWarnings("rawtypes")
    public void init(NodeType type, AbstractConfiguration settings, ByteBufAllocator allocator) {}

    @Override
    public SslHandler newTLSHandler() {
      throw new UnsupportedOperationException();
    }
  }

  /** In the deadlock, what keeps that thread is the lock of the one that waits for it. */
  @Test
  void aFailedStartOfTlsDoesNotWaitForTheSocketsThread() throws Exception {
    try (Scope scope = new Scope()) {
      ServerSocket bookie = scope.own(new ServerSocket(0, 100, InetAddress.getLoopbackAddress()));
      EventLoopGroup sockets = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
      scope.own(() -> sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS).get());
      BookieClient client =
          connect(scope, sockets, new BookieSocketAddress("127.0.0.1", bookie.getLocalPort()));
      Semaphore over = new Semaphore(0);
      scope.own(over::release);

      CompletableFuture<Integer> answer = read(client);
      assertThat(scope.own(bookie.accept()).getInputStream().read())
          .as("the request for TLS")
          .isNotNegative();
      sockets.execute(over::acquireUninterruptibly);

      assertThat(answer.get(60, TimeUnit.SECONDS)).isNotEqualTo(BKException.Code.OK);
    }
  }

  private static BookieClient connect(
      Scope scope, EventLoopGroup sockets, BookieSocketAddress address) throws Exception {
    OrderedScheduler workers = OrderedScheduler.newSchedulerBuilder().numThreads(2).build();
    scope.own(workers::shutdownNow);
    ClientConfiguration settings = new ClientConfiguration();
    settings.setTLSProviderFactoryClass(AnyTls.class.getName());
    settings.setStartTLSTimeout(2).setTimeoutMonitorIntervalSec(1);
    return new BookieConnections(
        settings, sockets, new HeapBuffers(), workers, workers, unused -> address);
  }

  private static CompletableFuture<Integer> read(BookieClient client) {
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    client.readEntry(
        BookieId.parse("starting"),
        1,
        0,
        (code, ledger, entry, data, context) -> answer.complete(code),
        null,
        BookieProtocol.FLAG_NONE);
    return answer;
  }
}
