package tidemark.node.embedded.bookkeeper;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.proto.BookieServer;
import tidemark.node.base.security.LocalUsers;

/**
 * Has a bookie read nothing from a connection until {@link LocalUsers} has admitted it.
 * BookKeeper's own authentication needs the client's help, and its group of connections is the only
 * place that sees each of them before the first request.
 */
final class BookieUserCheck extends DefaultChannelGroup {
  private BookieUserCheck() {
    super(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
  }

  /** Must be called before the server starts. */
  static void addTo(BookieServer server) throws ReflectiveOperationException {
    Field port = BookieServer.class.getDeclaredField("nettyServer");
    port.setAccessible(true);
    Field connections = port.getType().getDeclaredField("allChannels");
    connections.setAccessible(true);
    BookieUserCheck check = new BookieUserCheck();
    // The listening socket is among them, so that it is closed with the rest.
    ((ChannelGroup) connections.get(port.get(server))).forEach(check::add);
    connections.set(port.get(server), check);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a connection to close.
  public boolean add(Channel connection) {
    if (!(connection instanceof ServerChannel)) {
      connection.config().setAutoRead(false);
      CompletableFuture<Boolean> answer =
          LocalUsers.admits(connection.localAddress(), connection.remoteAddress());
      connection.pipeline().addFirst(new DiscardUnlessAdmitted(answer));
      answer.thenAccept(
          admitted -> {
            if (admitted) {
              connection.config().setAutoRead(true);
            } else {
              connection.close();
            }
          });
    }
    return super.add(connection);
  }

  /** Netty reads what a client has sent before hanging up, even if it was told not to read. */
  private static final class DiscardUnlessAdmitted extends ChannelInboundHandlerAdapter {
    private final CompletableFuture<Boolean> answer;

    DiscardUnlessAdmitted(CompletableFuture<Boolean> answer) {
      this.answer = answer;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a connection to close.
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (answer.getNow(false)) {
        context.fireChannelRead(bytes);
      } else {
        ReferenceCountUtil.release(bytes);
        context.close();
      }
    }
  }
}
