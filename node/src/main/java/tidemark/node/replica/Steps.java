package tidemark.node.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/** Statements to run in order, each with the one that takes it back. Either may be empty. */
final class Steps {
  private final List<String> forward = new ArrayList<>();
  private final Deque<String> backward = new ArrayDeque<>();

  void add(String statement, String undoing) {
    forward.add(statement);
    backward.push(undoing);
  }

  String forward() {
    return script(forward);
  }

  String backward() {
    return script(backward);
  }

  private static String script(Collection<String> statements) {
    return statements.stream().filter(each -> !each.isEmpty()).collect(Collectors.joining(";\n"));
  }
}
