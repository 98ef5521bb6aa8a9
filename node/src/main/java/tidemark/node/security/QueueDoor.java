package tidemark.node.security;

import java.io.Closeable;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;

/**
 * Lets only members use a bookie. BookKeeper's TLS is an upgrade that a client asks for, so by
 * itself it serves any client that does not ask. Public because it is made by name.
 */
public final class QueueDoor implements BookieAuthProvider.Factory {
  /** Each may make the bookie buffer a frame of 5 MB. */
  private final Lobby lobby = new Lobby(24);

  @Override
  public void init(ServerConfiguration settings) {}

  @Override
  public String getPluginName() {
    return "tidemark";
  }

  @Override
  public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> admit) {
    Closeable connection = peer::disconnect;
    lobby.enter(connection);
    return new BookieAuthProvider() {
      /** Also called when the handshake has failed. Then the peer has no certificates. */
      @Override
      public void onProtocolUpgrade() {
        if (peer.isSecure() && !peer.getProtocolPrincipals().isEmpty()) {
          lobby.leave(connection);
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
        lobby.leave(connection);
      }
    };
  }
}
