package io.stowage.sql.pgcatalog;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.sql.interpreter.VirtualDatabase;
import io.stowage.sql.interpreter.VirtualFunction;
import io.stowage.sql.interpreter.VirtualTable;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.LazilyParsedQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** pg_catalog and information_schema, as one query of one session sees them. */
public final class PgCatalogDatabase implements VirtualDatabase {
  /** Jobs have these too, but a query of nothing else is not worth a job. */
  private static final Set<String> SESSION_WORDS =
      SqlToken.words("version current_schema current_database current_catalog");

  private static final Set<String> OID_ALIASES =
      Stream.of(PgBaseType.values())
          .filter(PgBaseType::isOidAlias)
          .map(PgBaseType::internalName)
          .collect(Collectors.toUnmodifiableSet());

  private static final String KEYWORDS = "pg_get_keywords";
  private static final String EXTENSIONS = "pg_available_extensions";

  private final DatabaseListing listing;
  private final PgObjectDirectory objects;
  private final Map<String, VirtualTable> tables = new HashMap<>();

  /** Without a session, only the tables that say nothing of sessions can be read. */
  public PgCatalogDatabase(DatabaseListing listing, Optional<CatalogSession> session) {
    this.listing = listing;
    objects = new PgObjectDirectory(listing, session);
  }

  /**
   * Whether a query is one for this database: it reads nothing but these relations, or no table at
   * all but calls one of these functions.
   */
  public static boolean answers(LazilyParsedQuery query) {
    List<String> tables =
        query.tables().stream().filter(name -> !isOwnCall(ObjectNames.localName(name))).toList();
    if (!tables.isEmpty()) {
      return tables.stream().allMatch(PgCatalogDatabase::hasRelation);
    }
    List<SqlToken> tokens = query.tokens();
    boolean needsJob = tokens.stream().anyMatch(token -> token.is("from") || token.is("interval"));
    return IntStream.range(0, tokens.size() - 1)
        .anyMatch(
            i ->
                tokens.get(i).isOneOf(SESSION_WORDS)
                    ? !needsJob
                    : tokens.get(i).isOneOf(OID_ALIASES)
                        || (tokens.get(i + 1).is("(") && hasFunction(tokens.get(i).value())));
  }

  /**
   * Whether a name such as {@code pg_class} or {@code information_schema.tables} is of this
   * database.
   */
  public static boolean hasRelation(String name) {
    return CatalogDefinitions.find(Splitter.on('.').splitToList(name)).isPresent();
  }

  /** The columns of a relation, with the types that hold their values in a job. */
  public static Optional<List<Field>> fieldsOf(String name) {
    return CatalogDefinitions.find(Splitter.on('.').splitToList(name))
        .map(
            relation ->
                relation.columns().stream()
                    .map(column -> new Field(column.name(), column.type().dataType()))
                    .toList());
  }

  private static boolean isOwnCall(String name) {
    return name.endsWith(ObjectNames.FUNCTION_MARK)
        && hasFunction(name.replace(ObjectNames.FUNCTION_MARK, ""));
  }

  private static boolean hasFunction(String name) {
    return PgCatalogFunctions.exists(name)
        || name.equals(KEYWORDS)
        || name.equals(EXTENSIONS)
        || name.equals("pg_partition_ancestors")
        || name.equals("_pg_expandarray");
  }

  @Override
  public Optional<VirtualTable> table(List<String> name) {
    return CatalogDefinitions.find(name)
        .map(relation -> tables.computeIfAbsent(relation.qualifiedName(), _ -> open(relation)));
  }

  @Override
  public Optional<VirtualTable> tableFunction(String name) {
    if (name.equals(EXTENSIONS)) {
      return Optional.of(
          new VirtualTable(
              List.of(
                  new ResultColumn("name", PgBaseType.NAME.type()),
                  new ResultColumn("default_version", PgBaseType.TEXT.type()),
                  new ResultColumn("comment", PgBaseType.TEXT.type())),
              List::of));
    }
    return Optional.of(
            new VirtualTable(
                List.of(
                    new ResultColumn("word", PgBaseType.TEXT.type()),
                    new ResultColumn("catcode", PgBaseType.CHAR.type())),
                () ->
                    PgQuoting.RESERVED_WORDS.stream()
                        .sorted()
                        .map(word -> List.of(PgValues.of(word), PgValues.of("R")))
                        .toList()))
        .filter(_ -> name.equals(KEYWORDS));
  }

  @Override
  public List<VirtualFunction> functions(String name) {
    return PgCatalogFunctions.named(name, objects);
  }

  @Override
  public void reserve(long bytes) {
    listing.reserve(bytes);
  }

  @Override
  public long oidOf(PgBaseType alias, String name) {
    long oid = objects.find(alias, name);
    if (oid == 0) {
      throw new StowageException(
          alias == PgBaseType.REGCLASS ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
          "\"%s\" is not the name of any %s".formatted(name, alias.sqlName()));
    }
    return oid;
  }

  @Override
  public Optional<String> nameOf(PgBaseType alias, long oid) {
    return objects.nameOf(alias, oid);
  }

  private VirtualTable open(ListedRelation relation) {
    return new VirtualTable(
        relation.columns().stream()
            .map(column -> new ResultColumn(column.name(), column.type()))
            .toList(),
        Suppliers.memoize(() -> rows(relation).as(relation)));
  }

  private CatalogRows<?> rows(ListedRelation relation) {
    return relation.schema().equals(CatalogDefinitions.PG_CATALOG)
        ? new PgCatalogTables(objects).rows(relation.name())
        : new InformationSchemaTables(objects).rows(relation.name());
  }
}
