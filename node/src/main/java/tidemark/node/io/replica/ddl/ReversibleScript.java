package tidemark.node.io.replica.ddl;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/** Statements to run in order, each with the one that takes it back. Either may be empty. */
public final class ReversibleScript {
  private final List<String> forward = new ArrayList<>();
  private final Deque<String> backward = new ArrayDeque<>();

  public void add(String statement, String undoing) {
    forward.add(statement);
    backward.push(undoing);
  }

  public String forward() {
    return script(forward);
  }

  public String backward() {
    return script(backward);
  }

  private static String script(Collection<String> statements) {
    return statements.stream().filter(each -> !each.isEmpty()).collect(Collectors.joining(";\n"));
  }
}
