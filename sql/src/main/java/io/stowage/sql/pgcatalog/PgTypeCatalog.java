package io.stowage.sql.pgcatalog;

import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * {@code pg_type}, and the functions by which drivers tell its types apart. Tables have no row
 * types here.
 */
final class PgTypeCatalog {
  static final int DEFAULT_COLLATION_OID = 100;

  private static final int ARRAY_IN = 750;
  private static final int ARRAY_RECV = 2400;

  /** Drivers know the other functions only by name, so their OIDs are not PostgreSQL's. */
  private static final int FIRST_RECEIVER = 5000;

  private static final Map<String, Integer> FUNCTIONS = functions();

  private PgTypeCatalog() {}

  private static Map<String, Integer> functions() {
    Map<String, Integer> oids =
        new HashMap<>(Map.of("array_in", ARRAY_IN, "array_recv", ARRAY_RECV));
    for (PgBaseType type : PgBaseType.values()) {
      String name = type.internalName();
      oids.put(
          name
              + (name.matches("date|time.*|interval|numeric|uuid|jsonb?|record")
                  ? "_recv"
                  : "recv"),
          receiverOid(type));
    }
    return oids;
  }

  private static int receiverOid(PgBaseType type) {
    return FIRST_RECEIVER + type.oid();
  }

  static CatalogRows<PgType> rows() {
    return CatalogRows.of(PgType.all())
        .with("oid", PgType::oid)
        .with("typname", PgTypeCatalog::internalName)
        .constant("typnamespace", PgObjectDirectory.PG_CATALOG_OID)
        .constant("typowner", PgObjectDirectory.ADMIN_OID)
        .with("typlen", PgType::size)
        .with("typbyval", PgTypeCatalog::isPassedByValue)
        .with(
            "typtype",
            type -> type.base().category() == 'P' || type.is(PgBaseType.UNKNOWN) ? "p" : "b")
        .with("typcategory", type -> type.isArray() ? 'A' : type.base().category())
        .constant("typisdefined", true)
        .constant("typdelim", ",")
        .with("typelem", type -> type.isArray() ? type.base().oid() : 0)
        .with("typarray", type -> type.isArray() ? 0 : type.base().arrayOid())
        .with("typinput", type -> type.isArray() ? ARRAY_IN : 0)
        .with("typreceive", type -> type.isArray() ? ARRAY_RECV : receiverOid(type.base()))
        .constant("typalign", "i")
        .with("typstorage", PgTypeCatalog::storage)
        .constant("typtypmod", PgType.NO_MODIFIER)
        .with("typcollation", PgTypeCatalog::collation);
  }

  static String internalName(PgType type) {
    return (type.isArray() ? "_" : "") + type.base().internalName();
  }

  static boolean isPassedByValue(PgType type) {
    return 0 < type.size() && type.size() <= Long.BYTES;
  }

  /** The letter that psql shows as plain, main or extended. */
  static String storage(PgType type) {
    return type.size() > 0 ? "p" : type.is(PgBaseType.NUMERIC) ? "m" : "x";
  }

  static int collation(PgType type) {
    return type.base().category() == 'S' ? DEFAULT_COLLATION_OID : 0;
  }

  static long functionOid(String name) {
    return FUNCTIONS.getOrDefault(name, 0);
  }

  static Optional<String> functionName(long oid) {
    return FUNCTIONS.keySet().stream().filter(name -> functionOid(name) == oid).findAny();
  }
}
