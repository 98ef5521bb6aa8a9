package tidemark.node.base.postgres;

import com.google.common.base.Defaults;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.List;
import java.util.function.Function;

/** A session without a server, for running code only so that the JVM has seen it. */
public final class UnconnectedSession implements InvocationHandler {
  private final Function<String, List<Long>> server;
  private List<Long> row = List.of();
  private int rowsAsked;

  private UnconnectedSession(Function<String, List<Long>> server) {
    this.server = server;
  }

  /** {@code server} gives each statement's only row, or an empty list for none. */
  public static Session answeredBy(Function<String, List<Long>> server) {
    return new Session(new UnconnectedSession(server).as(Connection.class), 0, List.of());
  }

  private <T> T as(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {type}, this));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) {
    String name = method.getName();
    if (arguments != null && (name.equals("execute") || name.equals("prepareStatement"))) {
      row = server.apply((String) arguments[0]);
      rowsAsked = 0;
    }
    return switch (name) {
      case "unwrap" -> as((Class<?>) arguments[0]);
      case "createStatement", "prepareStatement", "executeQuery" -> as(method.getReturnType());
      case "next" -> rowsAsked++ == 0 && !row.isEmpty();
      case "getBoolean" -> column(arguments) != 0;
      case "getInt" -> (int) column(arguments);
      case "getLong" -> column(arguments);
      case "getString" -> Long.toString(column(arguments));
      default -> Defaults.defaultValue(method.getReturnType());
    };
  }

  private long column(Object[] arguments) {
    return row.get((Integer) arguments[0] - 1);
  }
}
