package tidemark.node.base.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ssl.WrappedFactory;

/**
 * Logs in without a time zone, as psql does, so that the session starts with the server's. The
 * driver always sends the JVM's, and then only a superuser can find out the server's. It has no
 * option against that, so the parameter is cut out of its startup message. The factories are public
 * because the driver instantiates them by name.
 */
public final class ZonelessLogin {
  /** Keeps the driver's {@code sslfactory}, while ours takes its place. */
  private static final String WRAPPED_FACTORY = "tidemark.sslfactory";

  private static final int PROTOCOL_MAJOR = 3;

  /** The message's length, and the protocol's version. */
  private static final int HEADER_BYTES = 8;

  private ZonelessLogin() {}

  static boolean isIn(Properties driver) {
    return PlainSockets.class.getName().equals(driver.getProperty("socketFactory"));
  }

  static void configure(Properties driver) {
    driver.put("socketFactory", PlainSockets.class.getName());
    Object wrapped = driver.put("sslfactory", TlsSockets.class.getName());
    if (wrapped != null) {
      driver.put(WRAPPED_FACTORY, wrapped);
    }
  }

  /** For a connection without TLS, and below one with it. */
  public static final class PlainSockets extends AbortableSockets {
    /** Null for TCP. */
    private final String unixPath;

    public PlainSockets(Properties driver) {
      unixPath = driver.getProperty("socketFactoryArg");
    }

    @Override
    public Socket createSocket() {
      if (unixPath != null) {
        return new UnixSockets.Adapter(unixPath) {
          @Override
          public OutputStream getOutputStream() {
            return new Cutter(super.getOutputStream());
          }
        };
      }
      return new Abortable() {
        @Override
        public OutputStream getOutputStream() throws IOException {
          return new Cutter(super.getOutputStream());
        }
      };
    }
  }

  /** The driver's own TLS, with its certificates and checks. */
  public static final class TlsSockets extends WrappedFactory {
    public TlsSockets(Properties driver) throws SQLException {
      Properties original = new Properties();
      driver.stringPropertyNames().forEach(name -> original.put(name, driver.getProperty(name)));
      original.compute("sslfactory", (name, ours) -> driver.getProperty(WRAPPED_FACTORY));
      factory = SocketFactoryFactory.getSslSocketFactory(original);
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean closesPlain)
        throws IOException {
      return new ForwardingTlsSocket(
          (SSLSocket) super.createSocket(plain, host, port, closesPlain)) {
        @Override
        public OutputStream getOutputStream() throws IOException {
          return new Cutter(super.getOutputStream());
        }
      };
    }
  }

  /**
   * The driver writes the startup message in one piece. Nothing else can be taken for it: other
   * messages, and the records of TLS, begin with a type, and the requests for encryption have
   * another version.
   */
  private static final class Cutter extends FilterOutputStream {
    Cutter(OutputStream out) {
      super(out);
    }

    private boolean hasCut;

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      ByteBuffer given = ByteBuffer.wrap(bytes, offset, length);
      if (hasCut
          || length <= HEADER_BYTES
          || given.getInt() != length
          || given.getShort() != PROTOCOL_MAJOR) {
        out.write(bytes, offset, length);
        return;
      }
      hasCut = true;
      // Names and values take turns, each ended by a zero byte.
      byte[] parameters =
          new String(bytes, offset + HEADER_BYTES, length - HEADER_BYTES, ISO_8859_1)
              .replaceFirst("^((?:[^\0]+\0[^\0]*\0)*?)TimeZone\0[^\0]*\0", "$1")
              .getBytes(ISO_8859_1);
      out.write(
          ByteBuffer.allocate(HEADER_BYTES + parameters.length)
              .putInt(HEADER_BYTES + parameters.length)
              .putShort((short) PROTOCOL_MAJOR)
              .putShort(given.getShort())
              .put(parameters)
              .array());
    }
  }
}
