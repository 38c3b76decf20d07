package io.stowage.sql.pgcatalog;

import com.google.common.base.Suppliers;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedSchema;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedUser;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The objects that one query of the catalogs sees, with their OIDs. */
final class PgObjectDirectory {

  static final int DATABASE_OID = 16_383;
  static final int ADMIN_OID = 10;
  static final int PG_CATALOG_OID = 11;
  static final int PG_CLASS_OID = 1259;
  static final int PG_NAMESPACE_OID = 2615;
  static final int PG_REWRITE_OID = 2618;

  /** PostgreSQL numbers its own views from here too. */
  private static final int FIRST_BUILT_IN_OID = 12_000;

  private final Optional<CatalogSession> session;
  private final Supplier<ListedObjects<ListedRelation>> relations;
  private final Supplier<ListedObjects<ListedConstraint>> constraints;
  private final Supplier<ListedObjects<ListedFunction>> functions;
  private final Supplier<ListedObjects<ListedSchema>> schemas;
  private final Supplier<ListedObjects<ListedUser>> users;
  private final Supplier<CatalogPrivileges> privileges;

  /** A column of a relation, numbered from 1. */
  record Attribute(ListedRelation relation, int number) {
    ListedRelation.ListedColumn column() {
      return relation.columns().get(number - 1);
    }

    PgType type() {
      return column().type();
    }
  }

  PgObjectDirectory(DatabaseListing listing, Optional<CatalogSession> session) {
    this.session = session;
    Supplier<List<ListedRelation>> listed = Suppliers.memoize(listing::relations);
    constraints =
        Suppliers.memoize(
            () ->
                new ListedObjects<>(
                    ListedConstraint.allOf(listed.get()).stream(),
                    each -> each.name() + " " + each.id(),
                    ListedConstraint::oid));
    relations = Suppliers.memoize(() -> relationsOf(listed.get()));
    functions =
        Suppliers.memoize(
            () ->
                new ListedObjects<>(
                    listing.functions().stream(), ListedFunction::name, ListedFunction::oid));
    schemas = Suppliers.memoize(() -> schemasOf(listing));
    users =
        Suppliers.memoize(
            () ->
                new ListedObjects<>(
                    listing.users().stream(),
                    ListedUser::name,
                    user ->
                        user.name().equals(BuiltInUsers.ADMIN)
                            ? ADMIN_OID
                            : ObjectIds.oidOf(user.id())));
    privileges = Suppliers.memoize(() -> new CatalogPrivileges(listing.grants()));
  }

  CatalogSession session() {
    return session.orElseThrow(
        () ->
            new StowageException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a table about sessions cannot be read by a job; use it in a query of nothing but the catalogs"));
  }

  ListedObjects<ListedRelation> relations() {
    return relations.get();
  }

  Stream<ListedRelation> tablesAndViews() {
    return relations().all().stream().filter(relation -> !relation.isIndex());
  }

  ListedObjects<ListedConstraint> constraints() {
    return constraints.get();
  }

  ListedObjects<ListedFunction> functions() {
    return functions.get();
  }

  ListedObjects<ListedSchema> schemas() {
    return schemas.get();
  }

  ListedObjects<ListedUser> users() {
    return users.get();
  }

  CatalogPrivileges privileges() {
    return privileges.get();
  }

  long oidOf(ListedRelation relation) {
    return relation.isIndex()
        ? ObjectIds.oidOf(relation.id())
        : relations().oidOf(relation.qualifiedName());
  }

  Stream<Attribute> attributes() {
    return relations().all().stream()
        .flatMap(
            relation ->
                IntStream.rangeClosed(1, relation.columns().size())
                    .mapToObj(number -> new Attribute(relation, number)));
  }

  /** The schemas of the search path that exist. */
  List<String> searchPath() {
    return session().searchPath().stream()
        .filter(name -> schemas().named(name).isPresent())
        .toList();
  }

  /** Whether its name alone means this relation. */
  boolean isVisible(ListedRelation relation) {
    return findRelation(List.of(relation.name()))
        .map(ListedRelation::schema)
        .equals(Optional.of(relation.schema()));
  }

  /** The OID of the object that a text names, or 0 if there is none. */
  long find(PgBaseType alias, String text) {
    try {
      return find(alias, TokenCursor.of(text));
    } catch (SqlTextException _) {
      return 0;
    }
  }

  private long find(PgBaseType alias, TokenCursor tokens) {

    if (alias == PgBaseType.REGTYPE) {
      PgType type = PgType.parse(tokens);
      tokens.expectEnd();
      return type.oid();
    }
    List<String> name = new ArrayList<>();
    do {
      name.add(tokens.name().value());
    } while (tokens.accept("."));
    tokens.expectEnd();
    return switch (alias) {
      case REGCLASS -> findRelation(name).map(this::oidOf).orElse(0L);
      case REGNAMESPACE -> schemas().oidOf(name.getLast());
      case REGROLE -> users().oidOf(name.getLast());
      default ->
          findFunction(name)
              .map(ListedFunction::oid)
              .orElseGet(() -> PgTypeCatalog.functionOid(name.getLast()));
    };
  }

  Optional<String> nameOf(PgBaseType alias, long oid) {
    return switch (alias) {
      case REGCLASS -> relations().withOid(oid).map(this::shortestName);
      case REGTYPE -> PgType.withOid(oid).map(PgType::toString);
      case REGNAMESPACE -> schemas().withOid(oid).map(schema -> PgQuoting.name(schema.name()));
      case REGROLE -> users().withOid(oid).map(user -> PgQuoting.name(user.name()));
      default ->
          PgTypeCatalog.functionName(oid)
              .or(() -> functions().withOid(oid).map(function -> PgQuoting.name(function.name())));
    };
  }

  private String shortestName(ListedRelation relation) {
    return (isVisible(relation) ? "" : PgQuoting.name(relation.schema()) + ".")
        + PgQuoting.name(relation.name());
  }

  /** A name that several functions of a schema have stands for none of them. */
  private Optional<ListedFunction> findFunction(List<String> name) {
    List<ListedFunction> named =
        functions().all().stream().filter(each -> each.name().equals(name.getLast())).toList();
    return (name.size() > 1 ? List.of(name.get(name.size() - 2)) : session().searchPath())
        .stream()
            .map(schema -> named.stream().filter(each -> each.schema().equals(schema)).toList())
            .filter(found -> !found.isEmpty())
            .findFirst()
            .filter(found -> found.size() == 1)
            .map(List::getFirst);
  }

  private Optional<ListedRelation> findRelation(List<String> name) {
    Stream<String> candidates =
        name.size() > 1
            ? Stream.of(name.get(name.size() - 2))
            : Stream.concat(
                Stream.of(ObjectNames.TEMPORARY_SCHEMA, CatalogDefinitions.PG_CATALOG),
                session().searchPath().stream());
    return candidates
        .flatMap(schema -> relations().named(schema + "." + name.getLast()).stream())
        .findFirst();
  }

  private ListedObjects<ListedRelation> relationsOf(List<ListedRelation> listed) {
    Stream<ListedRelation> indexes =
        constraints().all().stream()
            .filter(each -> each.declared().kind().isIndex())
            .map(ListedConstraint::index);
    return numbered(
        Stream.of(CatalogDefinitions.all().stream(), listed.stream(), indexes)
            .flatMap(some -> some)
            .toList(),
        ListedRelation::qualifiedName,
        ListedRelation::id,
        Map.of(
            "pg_catalog.pg_class", PG_CLASS_OID,
            "pg_catalog.pg_namespace", PG_NAMESPACE_OID,
            "pg_catalog.pg_rewrite", PG_REWRITE_OID));
  }

  private static ListedObjects<ListedSchema> schemasOf(DatabaseListing listing) {
    Stream<ListedSchema> builtIn =
        Stream.of(CatalogDefinitions.PG_CATALOG, CatalogDefinitions.INFORMATION_SCHEMA)
            .map(
                name ->
                    new ListedSchema(ObjectIds.NONE, name, BuiltInUsers.ADMIN, Optional.empty()));
    return numbered(
        Stream.concat(builtIn, listing.schemas().stream()).toList(),
        ListedSchema::name,
        ListedSchema::id,
        Map.of(CatalogDefinitions.PG_CATALOG, PG_CATALOG_OID, ObjectNames.PUBLIC_SCHEMA, 2200));
  }

  /**
   * A stored object's OID comes from its id. What the system provides is listed for every user, and
   * is numbered in the order of its names, unless its OID is the same in every PostgreSQL.
   */
  private static <T> ListedObjects<T> numbered(
      List<T> all,
      Function<T, String> nameOf,
      ToLongFunction<T> idOf,
      Map<String, Integer> wellKnown) {
    Map<String, Integer> builtIn = new HashMap<>(wellKnown);
    all.stream()
        .filter(object -> idOf.applyAsLong(object) == ObjectIds.NONE)
        .map(nameOf)
        .sorted()
        .forEachOrdered(name -> builtIn.putIfAbsent(name, FIRST_BUILT_IN_OID + builtIn.size()));
    return new ListedObjects<>(
        all.stream(),
        nameOf,
        object ->
            idOf.applyAsLong(object) == ObjectIds.NONE
                ? builtIn.getOrDefault(nameOf.apply(object), 0)
                : ObjectIds.oidOf(idOf.applyAsLong(object)));
  }
}
