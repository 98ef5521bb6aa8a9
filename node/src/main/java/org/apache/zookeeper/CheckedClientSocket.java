package org.apache.zookeeper;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import org.apache.zookeeper.client.ZKClientConfig;
import tidemark.node.embedded.ListenerCheck;

/** Tidemark's socket for a ZooKeeper client. What it overrides is private to this package. */
final class CheckedClientSocket extends ClientCnxnSocketNIO {
  private volatile InetSocketAddress server;

  CheckedClientSocket(ZKClientConfig settings) throws IOException {
    super(settings);
  }

  @Override
  void connect(InetSocketAddress address) throws IOException {
    server = address;
    super.connect(address);
  }

  /** Comes before the first byte. The client takes any failure here for a lost connection. */
  @Override
  void connectionPrimed() {
    try {
      ListenerCheck.check(server);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    super.connectionPrimed();
  }
}
