package tidemark.core.capture;

import java.util.regex.Pattern;
import tidemark.core.log.Tuple;
import tidemark.core.routing.Router;
import tidemark.core.schema.ObjectKind;

/** Finds the values that name an object whose end no event trigger would report. */
final class UnreportedNames {
  private static final Pattern NAME = Pattern.compile(ObjectKind.UNREPORTED_NAME);

  private UnreportedNames() {}

  /** A value that travels in fragments is not at hand, and so may name anything. */
  static boolean mayBeIn(Tuple row, Router.Route route) {
    for (int column : route.namingColumns()) {
      if (row.isLarge(column) || (row.hasValue(column) && NAME.matcher(row.text(column)).find())) {
        return true;
      }
    }
    return false;
  }
}
