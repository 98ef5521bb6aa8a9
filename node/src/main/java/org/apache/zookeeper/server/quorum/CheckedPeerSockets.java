package org.apache.zookeeper.server.quorum;

import java.io.IOException;
import java.net.Socket;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import tidemark.node.embedded.ListenerCheck;

/** Tidemark's sockets for a member of a quorum. What it calls is private to this package. */
public final class CheckedPeerSockets {
  private CheckedPeerSockets() {}

  public static void useForElections() {
    QuorumCnxManager.setSocketFactory(ListenerCheck::newSocket);
  }

  public static Follower newFollower(QuorumPeer peer, FileTxnSnapLog log, ZKDatabase data)
      throws IOException {
    return new Follower(peer, new FollowerZooKeeperServer(log, peer, data)) {
      @Override
      protected Socket createSocket() throws X509Exception, IOException {
        if (peer.isSslQuorum()) {
          return super.createSocket();
        }
        Socket socket = ListenerCheck.newSocket();
        socket.setSoTimeout(peer.getTickTime() * peer.getInitLimit());
        return socket;
      }
    };
  }
}
