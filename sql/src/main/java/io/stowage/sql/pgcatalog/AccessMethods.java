package io.stowage.sql.pgcatalog;

import java.util.Map;
import java.util.stream.Stream;

/**
 * The rows of {@code pg_am}: the method of all tables, and those that indexes were declared with.
 */
record AccessMethods(PgObjectDirectory objects) {
  private static final String OF_TABLES = "columnar";

  /** The methods of indexes have the OIDs that PostgreSQL gives them. */
  private static final Map<String, Integer> OIDS =
      Map.of(
          OF_TABLES, 2, "btree", 403, "hash", 405, "gist", 783, "gin", 2742, "brin", 3580, "spgist",
          4000);

  /** The method of an extension gets an OID from its name, above this one. */
  private static final int FIRST_OTHER_OID = 1 << 30;

  CatalogRows<String> rows() {
    Stream<String> declared =
        objects.constraints().all().stream().map(each -> each.declared().form().method());
    return CatalogRows.of(Stream.concat(OIDS.keySet().stream(), declared).distinct().sorted())
        .with("oid", AccessMethods::oidOfMethod)
        .with("amname", name -> name)
        .with("amtype", name -> name.equals(OF_TABLES) ? "t" : "i");
  }

  static int oidOf(ListedRelation relation) {
    return switch (relation.contents()) {
      case ListedRelation.Computed _ -> 0;
      case ListedRelation.Stored _ -> oidOfMethod(OF_TABLES);
      case ListedRelation.Index(String method) -> oidOfMethod(method);
    };
  }

  private static int oidOfMethod(String name) {
    return OIDS.getOrDefault(
        name, FIRST_OTHER_OID + Math.floorMod(name.hashCode(), FIRST_OTHER_OID));
  }
}
