package tidemark.node.command.export;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.SqlText;

/**
 * Puts statements in an order in which they can run: each comes after those that create the objects
 * that it names. One that needs a missing object is left out, and so is all that needs its own.
 */
final class OrderedScript {
  /**
   * One statement.
   *
   * @param owner the source's OID of the object that it belongs to; 0 if there is none
   * @param creates whether it creates that object
   */
  record Step(int owner, boolean creates, String subject, String sql) {}

  private final Map<List<String>, List<Integer>> objectsByName;
  private final Map<Integer, Step> creators = new HashMap<>();
  private final Set<Step> begun = new HashSet<>();
  private final Set<Integer> missing;
  private final List<String> leftOut = new ArrayList<>();

  OrderedScript(List<Definitions.Name> names, Set<Integer> missing, List<Step> all) {
    this.missing = new HashSet<>(missing);
    objectsByName =
        names.stream()
            .collect(
                Collectors.groupingBy(
                    name -> SqlText.parts(name.name()),
                    Collectors.mapping(Definitions.Name::owner, Collectors.toList())));
    all.stream().filter(Step::creates).forEach(step -> creators.put(step.owner(), step));
  }

  /** These steps, with what they need, but without what an earlier call has given. */
  String text(List<Step> steps) {
    StringBuilder text = new StringBuilder();
    steps.forEach(step -> add(step, text));
    return text.toString();
  }

  /** The subjects of the steps that needed something missing. */
  List<String> leftOut() {
    return leftOut;
  }

  private void add(Step step, StringBuilder text) {
    if (!begun.add(step) || !provide(step.owner(), text)) {
      return;
    }
    for (List<String> name : SqlText.qualifiedNames(step.sql())) {
      List<Integer> namesakes = objectsByName.getOrDefault(name, List.of());
      if (!namesakes.isEmpty()
          && namesakes.stream().filter(id -> provide(id, text)).toList().isEmpty()) {
        leftOut.add(step.subject());
        if (step.creates()) {
          missing.add(step.owner());
        }
        return;
      }
    }
    text.append(step.sql()).append(";\n");
  }

  private boolean provide(int object, StringBuilder text) {
    if (creators.containsKey(object)) {
      add(creators.get(object), text);
    }
    return !missing.contains(object);
  }
}
