package io.stowage.sql.pgcatalog;

import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.Value;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedSchema;
import io.stowage.sql.pgcatalog.PgObjectDirectory.Attribute;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rows of the relations of pg_catalog. */
record PgCatalogTables(PgObjectDirectory objects) {

  private static final int TABLESPACE_OID = 1663;
  private static final int UTF8 = 6;
  private static final int PAGE_BYTES = 8192;

  private record Description(long object, int catalog, int column, String text) {}

  private record Dependency(long view, long input) {}

  CatalogRows<?> rows(String table) {
    return switch (table) {
      case "pg_class" -> classes();
      case "pg_attribute" -> attributes();
      case "pg_attrdef" -> defaults();
      case "pg_namespace" -> namespaces();
      case "pg_type" -> PgTypeCatalog.rows();
      case "pg_description" -> descriptions();
      case "pg_rewrite" -> rules();
      case "pg_depend" -> dependencies();
      case "pg_tables" -> listed("r", "table").with("hasindexes", ListedRelation::hasIndex);
      case "pg_matviews" ->
          listed("m", "matview")
              .with("hasindexes", ListedRelation::hasIndex)
              .with("ispopulated", ListedRelation::isPopulated)
              .with("definition", ListedRelation::query);
      case "pg_views" -> listed("v", "view").with("definition", ListedRelation::query);
      case "pg_proc" -> ListedFunction.procedures(objects);
      case "pg_language" -> one(ListedFunction.LANGUAGE_OID, "lanname", "sql");
      case "pg_roles" -> new RoleTables(objects).roles();
      case "pg_user" -> new RoleTables(objects).logins();
      case "pg_auth_members" -> new RoleTables(objects).members();
      case "pg_default_acl" -> new RoleTables(objects).defaultPrivileges();
      case "pg_database" -> database();
      case "pg_settings" -> settings();
      case "pg_stat_activity" -> sessions();
      case "pg_am" -> new AccessMethods(objects).rows();
      case "pg_tablespace" ->
          one(TABLESPACE_OID, "spcname", "pg_default")
              .constant("spcowner", PgObjectDirectory.ADMIN_OID);
      case "pg_collation" ->
          one(PgTypeCatalog.DEFAULT_COLLATION_OID, "collname", "default")
              .constant("collnamespace", PgObjectDirectory.PG_CATALOG_OID);
      default -> new ConstraintTables(objects).rows(table);
    };
  }

  private CatalogRows<ListedRelation> classes() {
    return CatalogRows.of(relations())
        .with("oid", objects::oidOf)
        .with("relname", ListedRelation::name)
        .with("relnamespace", relation -> objects.schemas().oidOf(relation.schema()))
        .with("relowner", relation -> objects.users().oidOf(relation.owner()))
        .with("relam", AccessMethods::oidOf)
        .with("relpages", relation -> relation.stored().map(PgCatalogTables::pages).orElse(0L))
        .with(
            "reltuples",
            relation ->
                new Value.Real(relation.stored().map(table -> (double) table.rows()).orElse(-1.0)))
        .with("relpersistence", relation -> relation.isTemporary() ? "t" : "p")
        .with("relkind", ListedRelation::kind)
        .with("relhasindex", ListedRelation::hasIndex)
        .with("relchecks", relation -> count(relation, TableConstraint.Kind.CHECK))
        .with("relnatts", relation -> relation.columns().size())
        .with("relispopulated", ListedRelation::isPopulated)
        .with("relreplident", relation -> relation.isView() ? "n" : "d")
        .with("relacl", relation -> objects.privileges().accessControlList(relation))
        .with(
            "reloptions",
            relation -> relation.stored().map(table -> List.of("layout=" + table.layout().get())));
  }

  private static long count(ListedRelation table, TableConstraint.Kind kind) {
    return table.constraints().stream().filter(each -> each.kind() == kind).count();
  }

  private static long pages(ListedRelation.Stored table) {
    return Math.min(Math.ceilDiv(table.bytes(), PAGE_BYTES), Integer.MAX_VALUE);
  }

  private CatalogRows<Attribute> attributes() {
    return CatalogRows.of(objects.attributes())
        .with("attrelid", attribute -> objects.oidOf(attribute.relation()))
        .with("attname", attribute -> attribute.column().name())
        .with("atttypid", attribute -> attribute.type().oid())
        .constant("attstattarget", -1)
        .with("attlen", attribute -> attribute.type().size())
        .with("attnum", Attribute::number)
        .with("attndims", attribute -> attribute.type().isArray() ? 1 : 0)
        .with("atttypmod", attribute -> attribute.type().modifier())
        .with("attbyval", attribute -> PgTypeCatalog.isPassedByValue(attribute.type()))
        .constant("attalign", "i")
        .with("attstorage", attribute -> PgTypeCatalog.storage(attribute.type()))
        .constant("attcompression", "")
        .with("attnotnull", attribute -> attribute.column().notNull())
        .with("atthasdef", attribute -> attribute.column().byDefault().isPresent())
        .constant("attidentity", "")
        .constant("attgenerated", "")
        .constant("attislocal", true)
        .with("attcollation", attribute -> PgTypeCatalog.collation(attribute.type()));
  }

  /** An expression is kept as its text, which {@code pg_get_expr} returns as it is. */
  private CatalogRows<Attribute> defaults() {
    return CatalogRows.of(
            objects.attributes().filter(each -> each.column().byDefault().isPresent()))
        .with("adrelid", attribute -> objects.oidOf(attribute.relation()))
        .with("adnum", Attribute::number)
        .with("adbin", attribute -> attribute.column().byDefault());
  }

  private CatalogRows<ListedSchema> namespaces() {
    return CatalogRows.of(objects.schemas().all().stream())
        .with("oid", schema -> objects.schemas().oidOf(schema.name()))
        .with("nspname", ListedSchema::name)
        .with("nspowner", schema -> objects.users().oidOf(schema.owner()));
  }

  private CatalogRows<Description> descriptions() {
    List<Description> all = new ArrayList<>();
    for (ListedSchema schema : objects.schemas().all()) {
      long oid = objects.schemas().oidOf(schema.name());
      schema
          .comment()
          .ifPresent(
              text -> all.add(new Description(oid, PgObjectDirectory.PG_NAMESPACE_OID, 0, text)));
    }
    for (ListedRelation relation : objects.relations().all()) {
      long oid = objects.oidOf(relation);
      for (int column = 0;
          !relation.comments().isEmpty() && column <= relation.columns().size();
          column++) {
        int number = column;
        relation
            .comment(number)
            .ifPresent(
                text ->
                    all.add(new Description(oid, PgObjectDirectory.PG_CLASS_OID, number, text)));
      }
    }
    return CatalogRows.of(all.stream())
        .with("objoid", Description::object)
        .with("classoid", Description::catalog)
        .with("objsubid", Description::column)
        .with("description", Description::text);
  }

  /** PostgreSQL implements a view as a rule. Here the rule has the view's own OID. */
  private CatalogRows<ListedRelation> rules() {
    return CatalogRows.of(relations().filter(relation -> relation.query().isPresent()))
        .with("oid", objects::oidOf)
        .constant("rulename", "_RETURN")
        .with("ev_class", objects::oidOf)
        .constant("ev_type", "1")
        .constant("ev_enabled", "O")
        .constant("is_instead", true);
  }

  /** A view's rule depends on what the view reads, and is an internal part of the view. */
  private CatalogRows<Dependency> dependencies() {
    List<Dependency> all = new ArrayList<>();
    for (ListedRelation relation : objects.relations().all()) {
      if (relation.query().isPresent()) {
        long oid = objects.oidOf(relation);
        all.add(new Dependency(oid, oid));
        relation.definition().orElseThrow().inputs().stream()
            .flatMap(input -> objects.relations().named(input).stream())
            .forEach(input -> all.add(new Dependency(oid, objects.oidOf(input))));
      }
    }
    return CatalogRows.of(all.stream())
        .constant("classid", PgObjectDirectory.PG_REWRITE_OID)
        .with("objid", Dependency::view)
        .constant("refclassid", PgObjectDirectory.PG_CLASS_OID)
        .with("refobjid", Dependency::input)
        .with("deptype", dependency -> dependency.view() == dependency.input() ? "i" : "n");
  }

  private CatalogRows<ListedRelation> listed(String kind, String prefix) {
    return CatalogRows.of(objects.tablesAndViews().filter(relation -> relation.kind().equals(kind)))
        .with("schemaname", ListedRelation::schema)
        .with(prefix + "name", ListedRelation::name)
        .with(prefix + "owner", ListedRelation::owner);
  }

  private static CatalogRows<?> database() {
    return one(PgObjectDirectory.DATABASE_OID, "datname", ObjectNames.DATABASE)
        .constant("datdba", PgObjectDirectory.ADMIN_OID)
        .constant("encoding", UTF8)
        .constant("datlocprovider", "c")
        .constant("datallowconn", true)
        .constant("datconnlimit", -1)
        .constant("dattablespace", TABLESPACE_OID)
        .constant("datcollate", "C")
        .constant("datctype", "C");
  }

  private CatalogRows<Map.Entry<String, String>> settings() {
    return CatalogRows.of(objects.session().settings().entrySet().stream())
        .with("name", Map.Entry::getKey)
        .with("setting", Map.Entry::getValue);
  }

  private CatalogRows<Map.Entry<Integer, String>> sessions() {
    // Listing the users fails for one who has been dropped, whichever columns are read.
    var users = objects.users();
    return CatalogRows.of(objects.session().directory().users().entrySet().stream())
        .constant("datid", PgObjectDirectory.DATABASE_OID)
        .constant("datname", ObjectNames.DATABASE)
        .with("pid", Map.Entry::getKey)
        .with("usesysid", session -> users.oidOf(session.getValue()))
        .with("usename", Map.Entry::getValue)
        .constant("backend_type", "client backend");
  }

  private static CatalogRows<?> one(int oid, String nameColumn, String name) {
    return CatalogRows.of(Stream.of(name)).constant("oid", oid).constant(nameColumn, name);
  }

  private Stream<ListedRelation> relations() {
    return objects.relations().all().stream();
  }
}
