package tidemark.core.schema;

import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A kind of object that a value can refer to by OID and print by name, as {@code regclass} does.
 * The WAL is decoded as text, so the replica has the name, which renaming or dropping the object
 * makes stale without any change to the row.
 */
public enum ObjectKind {
  RELATION,
  TYPE,
  FUNCTION,
  OPERATOR,
  COLLATION,
  TEXT_SEARCH,
  SCHEMA,
  ROLE,
  DATABASE;

  /** From here on, the built-in types are nearly all row types of system catalogs and views. */
  private static final int FIRST_SYSTEM_ROW_TYPE = 10000;

  /** The kinds whose names a value of this type can print. */
  public static Set<ObjectKind> printedBy(int type, NestedTypes types) {
    return types.builtInsOf(type).stream()
        .flatMap(builtIn -> printedByBuiltIn(builtIn).stream())
        .collect(Collectors.toCollection(() -> EnumSet.noneOf(ObjectKind.class)));
  }

  /** The kinds whose names some column of the table can print, or that a generated column names. */
  public static Set<ObjectKind> printedBy(Table table, NestedTypes types) {
    Set<ObjectKind> kinds = EnumSet.noneOf(ObjectKind.class);
    table.allColumns().forEach(column -> kinds.addAll(printedBy(column.typeOid(), types)));
    if (table.computed().stream().anyMatch(column -> column.expression().contains("::regconfig"))) {
      kinds.add(TEXT_SEARCH);
    }
    return kinds;
  }

  /** Each type is followed by its array. */
  private static Set<ObjectKind> printedByBuiltIn(int type) {
    return switch (type) {
      case 2205, 2210 -> Set.of(RELATION); // regclass
      case 2206, 2211 -> Set.of(TYPE); // regtype
      case 24, 1008 -> Set.of(FUNCTION); // regproc
      case 2202, 2207 -> Set.of(FUNCTION, TYPE); // regprocedure
      case 2203, 2208 -> Set.of(OPERATOR); // regoper
      case 2204, 2209 -> Set.of(OPERATOR, TYPE); // regoperator
      case 4191, 4192 -> Set.of(COLLATION); // regcollation
      case 3734, 3735, 3769, 3770 -> Set.of(TEXT_SEARCH); // regconfig, regdictionary
      case 4089, 4090 -> Set.of(SCHEMA); // regnamespace
      case 4096, 4097, 1033, 1034 -> Set.of(ROLE); // regrole, aclitem
      case 6490, 6491 -> Set.of(DATABASE); // regdatabase
      // The row types of system catalogs have fields of aclitem and regproc.
      case 71, 210, 75, 270, 81, 272, 83, 273, 1248, 6101 -> Set.of(ROLE, FUNCTION);
      default -> type >= FIRST_SYSTEM_ROW_TYPE ? Set.of(ROLE, FUNCTION) : Set.of();
    };
  }
}
