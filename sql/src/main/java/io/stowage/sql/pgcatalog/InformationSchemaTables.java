package io.stowage.sql.pgcatalog;

import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.pgcatalog.CatalogPrivileges.Holding;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedSchema;
import io.stowage.sql.pgcatalog.PgObjectDirectory.Attribute;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The rows of the views of information_schema. */
record InformationSchemaTables(PgObjectDirectory objects) {
  private static final int MOST_BYTES_PER_CHARACTER = 4;
  private static final int BITS_OF_DOUBLE = 53;
  private static final int BITS_OF_REAL = 24;
  private static final int PLACES_OF_TIMESTAMP = 6;

  CatalogRows<?> rows(String table) {
    return switch (table) {
      case "schemata" -> schemata();
      case "tables" -> tables();
      case "routines" -> ListedFunction.routines(objects);
      case "views" -> views();
      case "columns" -> columns();
      case "table_privileges" -> privileges(true);
      case "role_table_grants" -> privileges(false);
      default -> new ConstraintTables(objects).rows(table);
    };
  }

  private CatalogRows<ListedSchema> schemata() {
    return CatalogRows.of(objects.schemas().all().stream())
        .constant("catalog_name", ObjectNames.DATABASE)
        .with("schema_name", ListedSchema::name)
        .with("schema_owner", ListedSchema::owner);
  }

  private CatalogRows<ListedRelation> tables() {
    return named(
            objects.tablesAndViews().filter(relation -> !isMaterialized(relation)),
            relation -> relation)
        .with(
            "table_type",
            relation ->
                relation.isView()
                    ? "VIEW"
                    : relation.isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE")
        .with("is_insertable_into", relation -> yesOrNo(!relation.isView()))
        .constant("is_typed", "NO");
  }

  private CatalogRows<ListedRelation> views() {
    return named(objects.relations().all().stream().filter(ListedRelation::isView), view -> view)
        .with("view_definition", ListedRelation::query)
        .constant("check_option", "NONE")
        .constant("is_updatable", "NO")
        .constant("is_insertable_into", "NO")
        .constant("is_trigger_updatable", "NO")
        .constant("is_trigger_deletable", "NO")
        .constant("is_trigger_insertable_into", "NO");
  }

  private CatalogRows<Attribute> columns() {
    return named(
            objects
                .attributes()
                .filter(each -> !each.relation().isIndex() && !isMaterialized(each.relation())),
            Attribute::relation)
        .with("column_name", attribute -> attribute.column().name())
        .with("ordinal_position", Attribute::number)
        .with("column_default", attribute -> attribute.column().byDefault())
        .with("is_nullable", attribute -> yesOrNo(!attribute.column().notNull()))
        .with(
            "data_type",
            attribute -> attribute.type().isArray() ? "ARRAY" : attribute.type().base().sqlName())
        .with("character_maximum_length", attribute -> length(attribute.type()))
        .with("character_octet_length", attribute -> octetLength(attribute.type()))
        .with("numeric_precision", attribute -> precision(attribute.type()))
        .with(
            "numeric_precision_radix",
            attribute ->
                attribute.type().is(PgBaseType.NUMERIC)
                    ? Optional.of(10)
                    : precision(attribute.type()).map(_ -> 2))
        .with("numeric_scale", attribute -> scale(attribute.type()))
        .with("datetime_precision", attribute -> datetimePrecision(attribute.type()))
        .constant("udt_catalog", ObjectNames.DATABASE)
        .constant("udt_schema", CatalogDefinitions.PG_CATALOG)
        .with("udt_name", attribute -> PgTypeCatalog.internalName(attribute.type()))
        .with("dtd_identifier", attribute -> Integer.toString(attribute.number()))
        .constant("is_self_referencing", "NO")
        .constant("is_identity", "NO")
        .constant("identity_cycle", "NO")
        .constant("is_generated", "NEVER")
        .with("is_updatable", attribute -> yesOrNo(!attribute.relation().isView()));
  }

  private CatalogRows<Holding> privileges(boolean withPublic) {
    Stream<Holding> holdings =
        objects
            .tablesAndViews()
            .flatMap(objects.privileges()::on)
            .filter(held -> withPublic || !held.isPublic());
    return named(holdings, Holding::relation)
        .with("grantor", held -> held.relation().owner())
        .with("grantee", held -> held.isPublic() ? "PUBLIC" : held.grantee())
        .with("privilege_type", Holding::privilege)
        .with("is_grantable", held -> yesOrNo(held.isOwners()))
        .with("with_hierarchy", held -> yesOrNo(held.privilege().equals("SELECT")));
  }

  static <T> CatalogRows<T> named(Stream<T> objects, Function<T, ListedRelation> relation) {
    return CatalogRows.of(objects)
        .constant("table_catalog", ObjectNames.DATABASE)
        .with("table_schema", relation.andThen(ListedRelation::schema))
        .with("table_name", relation.andThen(ListedRelation::name));
  }

  private static boolean isMaterialized(ListedRelation relation) {
    return relation.kind().equals("m");
  }

  private static Optional<Integer> length(PgType type) {
    return type.characterLength().stream().boxed().findAny();
  }

  private static Optional<Integer> octetLength(PgType type) {
    return Optional.of(length(type).map(n -> n * MOST_BYTES_PER_CHARACTER).orElse(1 << 30))
        .filter(
            _ ->
                type.is(PgBaseType.TEXT)
                    || type.is(PgBaseType.VARCHAR)
                    || type.is(PgBaseType.BPCHAR));
  }

  private static Optional<Integer> precision(PgType type) {
    return switch (type.isArray() ? PgBaseType.UNKNOWN : type.base()) {
      case INT2, INT4, INT8 -> Optional.of(type.size() * Byte.SIZE);
      case FLOAT4 -> Optional.of(BITS_OF_REAL);
      case FLOAT8 -> Optional.of(BITS_OF_DOUBLE);
      case NUMERIC -> Optional.of(type.dataType().precision()).filter(_ -> type.hasModifier());
      default -> Optional.empty();
    };
  }

  private static Optional<Integer> scale(PgType type) {
    return precision(type)
        .filter(
            _ -> type.dataType().isInteger() || (type.is(PgBaseType.NUMERIC) && type.hasModifier()))
        .map(_ -> type.dataType().scale());
  }

  private static Optional<Integer> datetimePrecision(PgType type) {
    return Optional.of(
            type.is(PgBaseType.DATE) ? 0 : type.placesOfSeconds().orElse(PLACES_OF_TIMESTAMP))
        .filter(
            _ ->
                !type.isArray() && (type.base().category() == 'D' || type.is(PgBaseType.INTERVAL)));
  }

  static String yesOrNo(boolean truth) {
    return truth ? "YES" : "NO";
  }
}
