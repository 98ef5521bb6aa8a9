package tidemark.node.embedded.bookkeeper;

import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import tidemark.node.base.security.HandshakeLimiter;

/**
 * Lets only cluster members use a bookie. BookKeeper's TLS is an upgrade that the client requests,
 * so by itself a bookie serves any client that does not request it. Public because BookKeeper
 * instantiates it by name.
 */
public final class BookieTlsCheck implements BookieAuthProvider.Factory {
  private static final Executor SOON = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

  /** Each unauthenticated connection can make the bookie buffer a message of 5 MB. */
  private final HandshakeLimiter handshakeLimiter = new HandshakeLimiter(24);

  @Override
  public void init(ServerConfiguration settings) {}

  @Override
  public String getPluginName() {
    return "tidemark";
  }

  @Override
  public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> admit) {
    AtomicBoolean gone = new AtomicBoolean();
    Closeable connection = () -> reject(peer, gone);
    handshakeLimiter.enter(connection);
    return new BookieAuthProvider() {
      /** Also called when the handshake has failed. Then the peer has no certificates. */
      @Override
      public void onProtocolUpgrade() {
        if (peer.isSecure() && !peer.getProtocolPrincipals().isEmpty()) {
          handshakeLimiter.leave(connection);
          admit.operationComplete(BKException.Code.OK, null);
        } else {
          peer.disconnect();
        }
      }

      @Override
      public void process(AuthToken token, GenericCallback<AuthToken> answer) {
        peer.disconnect();
      }

      @Override
      public void close() {
        gone.set(true);
        handshakeLimiter.leave(connection);
      }
    };
  }

  /**
   * BookKeeper learns the peer's Netty channel only after it has called us. Until then {@code
   * disconnect} does nothing, so this retries.
   */
  private static void reject(BookieConnectionPeer peer, AtomicBoolean gone) {
    if (peer.getRemoteAddr() != null) {
      peer.disconnect();
    } else if (!gone.get()) {
      SOON.execute(() -> reject(peer, gone));
    }
  }
}
