package tidemark.node.io.source;

import java.io.FileDescriptor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.net.Socket;
import java.net.SocketImpl;

/**
 * Sets {@code TCP_MAXSEG}, for which Java has no option. It needs two {@code --add-opens} lines in
 * jvm.options.
 */
final class SegmentLimit {
  // The same numbers on Linux, the BSDs and macOS.
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_MAXSEG = 2;

  private SegmentLimit() {}

  /** For a socket that is not connected yet. Returns false if this JDK or system will not do it. */
  static boolean set(Socket socket, int bytes) {
    try {
      Object impl = opened(Socket.class, "getImpl").invoke(socket);
      Object descriptor = opened(SocketImpl.class, "getFileDescriptor").invoke(impl);
      opened(
              Class.forName("sun.nio.ch.Net"),
              "setIntOption0",
              FileDescriptor.class,
              boolean.class,
              int.class,
              int.class,
              int.class,
              boolean.class)
          .invoke(null, descriptor, false, IPPROTO_TCP, TCP_MAXSEG, bytes, false);
      return true;
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      return false;
    }
  }

  private static Method opened(Class<?> owner, String name, Class<?>... parameters)
      throws NoSuchMethodException {
    Method method = owner.getDeclaredMethod(name, parameters);
    method.setAccessible(true);
    return method;
  }
}
