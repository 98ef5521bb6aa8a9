package tidemark.node.embedded.bookkeeper;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import tidemark.node.base.security.TlsIdentity;

/**
 * TLS for BookKeeper, with this process's {@link TlsIdentity}. Public because BookKeeper
 * instantiates it by name.
 */
public final class BookKeeperTls implements SecurityHandlerFactory {
  private SslContext context;
  private ByteBufAllocator allocator;
  private boolean server;
  private int maxFrameBytes;

  /** Changes nothing if the process has no identity. */
  public static void secure(ClientConfiguration settings) {
    if (TlsIdentity.current().isPresent()) {
      settings.setTLSProviderFactoryClass(BookKeeperTls.class.getName());
    }
  }

  /** Changes nothing if the process has no identity. */
  public static void secure(ServerConfiguration settings) {
    if (TlsIdentity.current().isPresent()) {
      settings.setTLSProviderFactoryClass(BookKeeperTls.class.getName());
      settings.setBookieAuthProviderFactoryClass(BookieTlsCheck.class.getName());
    }
  }

  @Override
  public String getHandlerName() {
    return "tls";
  }

  @Override
  @SuppressWarnings("rawtypes")
  public synchronized void init(
      NodeType type, AbstractConfiguration settings, ByteBufAllocator allocator)
      throws SecurityException {
    this.allocator = allocator;
    server = type == NodeType.Server;
    maxFrameBytes = settings.getNettyMaxFrameSizeBytes();
    try {
      context = TlsIdentity.current().orElseThrow().forNetty(server);
    } catch (SSLException e) {
      throw new SecurityException(e);
    }
  }

  @Override
  public synchronized SslHandler newTLSHandler() {
    return new SslHandler(context.newEngine(allocator), server) {
      @Override
      public void handlerAdded(ChannelHandlerContext added) throws Exception {
        forgetPlainBytes(added);
        super.handlerAdded(added);
      }
    };
  }

  /**
   * A connection starts unencrypted. An attacker on the path could leave the start of a BookKeeper
   * message in the decoder then, which the peer's first trusted bytes would complete. So the
   * decoder is replaced: once removed, it passes on its leftover bytes at once, while no request is
   * served yet.
   */
  private void forgetPlainBytes(ChannelHandlerContext added) {
    ChannelHandlerContext old = added.pipeline().context(LengthFieldBasedFrameDecoder.class);
    added
        .pipeline()
        .addBefore(old.name(), null, new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, 4, 0, 4))
        .remove(old.handler());
  }
}
