package tidemark.node.base.security;

import io.netty.handler.ssl.util.BouncyCastleUtil;
import java.security.Provider;
import java.security.Security;

/**
 * Keeps Netty from loading Bouncy Castle's provider, whose self-test takes a quarter of the
 * processor time of a node's start.
 *
 * <p>Netty wants it only to parse a sample key for its first TLS server, which is ZooKeeper's. It
 * looks once for a registered provider of that name, and uses the JDK's parser if that provider
 * fails. So it is shown an empty one. It then reads only PKCS #8 keys, so a process that gives it
 * users' key files, as {@link ExistingTls} does, must not call this. Such a process runs no
 * ZooKeeper.
 */
public final class NettyWithoutBouncyCastle {
  private static final String NAME = "BC";

  private NettyWithoutBouncyCastle() {}

  public static synchronized void arrange() {
    if (Security.addProvider(new Provider(NAME, "0", "an empty stand-in") {}) >= 0) {
      BouncyCastleUtil.isBcProvAvailable();
      Security.removeProvider(NAME);
    }
  }
}
