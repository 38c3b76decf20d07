package io.stowage.coordinator.session;

import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SessionScope;
import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives a statement's unqualified names their meaning under the session's search path, and keeps
 * the session's temporary tables. The usual session has neither, and then the catalog is not asked.
 */
final class SessionNameResolver {
  private static final String INFORMATION_SCHEMA = "information_schema";
  static final List<String> ONLY_PUBLIC = List.of(ObjectNames.PUBLIC_SCHEMA);

  /** A statement whose names are the catalog's, and the settings to run it under. */
  record ResolvedStatement(SqlStatement statement, JobSettings settings) {}

  private final StatementExecutor executor;
  private final WorkspaceSlot temporaryTables;

  SessionNameResolver(StatementExecutor executor) {
    this.executor = executor;
    this.temporaryTables = new WorkspaceSlot(executor);
  }

  /** What the session sees, given the workspace of its transaction. */
  SessionScope scope(long transaction) {
    return new SessionScope(temporaryTables.number(), transaction);
  }

  ResolvedStatement resolve(
      SqlStatement statement,
      JobSettings settings,
      List<String> searchPath,
      long transaction,
      Map<String, Long> pastPoints) {
    NameResolution resolution =
        resolution(statement, settings.user(), searchPath, transaction).withPastPoints(pastPoints);
    Function<NameResolution, SqlStatement> parse =
        meanings -> settings.timeZone().apply(() -> StatementParser.resolve(statement, meanings));
    SqlStatement resolved = parse.apply(resolution);
    List<String> past = searchPath.size() > 1 ? pastLocalNames(resolved) : List.of();
    if (!past.isEmpty()) {
      resolution =
          resolution.withSchemas(
              executor
                  .workspaces()
                  .resolve(settings.user(), scope(transaction), searchPath, past, Optional.empty())
                  .schemas());
      resolved = parse.apply(resolution);
    }
    if (resolved.changes().stream().anyMatch(ObjectNames::isTemporary)) {
      temporaryTables.open();
    }
    return new ResolvedStatement(resolved, settings.within(scope(transaction), resolution));
  }

  static boolean mayCallCurrentSchema(String text) {
    return text.toLowerCase(Locale.ROOT).contains("current_schema");
  }

  void dropTemporaryTables() {
    temporaryTables.close();
  }

  /** Drops the temporary tables because the client has gone. Any thread may call this. */
  void shutDown() {
    temporaryTables.shutDown();
  }

  private NameResolution resolution(
      SqlStatement statement, UserIdentity user, List<String> searchPath, long transaction) {
    if (searchPath.equals(ONLY_PUBLIC) && temporaryTables.number() == 0) {
      return NameResolution.PUBLIC;
    }
    List<String> names = unqualified(statement);
    if (statement instanceof SqlStatement.ChangeIndex change
        && change.written().size() == 1
        && temporaryTables.number() != 0
        && executor.workspaces().hasTemporaryIndex(scope(transaction), change.index())) {
      return NameResolution.PUBLIC.withSchemas(
          Map.of(change.index(), ObjectNames.TEMPORARY_SCHEMA));
    }
    // Any view may call current_schema(), which needs the path too.
    boolean needsPath =
        statement.names().findAny().isPresent()
            || (statement instanceof SqlStatement.Planned
                && mayCallCurrentSchema(statement.text()));
    if (!needsPath) {
      return NameResolution.PUBLIC;
    }
    Optional<String> filled = statement.fills().filter(names::contains);
    Function<List<String>, NameResolution> search =
        path -> executor.workspaces().resolve(user, scope(transaction), path, names, filled);
    NameResolution found = search.apply(searchPath);
    Map<String, String> schemas = new HashMap<>(found.schemas());
    if (found.currentSchema().equals(Optional.of(ObjectNames.TEMPORARY_SCHEMA))) {
      // A missing table must not pass for a temporary one, which ties a statement to its session.
      // A path without the temporary schema still finds those first.
      NameResolution again =
          search.apply(
              searchPath.stream()
                  .filter(schema -> !schema.equals(ObjectNames.TEMPORARY_SCHEMA))
                  .toList());
      again.schemas().forEach(schemas::putIfAbsent);
      if (again.currentSchema().isPresent()) {
        for (String name : names) {
          schemas.computeIfAbsent(name, _ -> ObjectNames.schemaOf(again.existing(name)));
        }
      }
    }
    schemas
        .entrySet()
        .removeIf(
            name ->
                PgCatalogDatabase.hasRelation(name.getKey())
                    && !precedesPgCatalog(name.getValue(), searchPath));
    List<String> standard =
        inInformationSchema(
            names.stream()
                .filter(name -> !ObjectNames.TEMPORARY_SCHEMA.equals(schemas.get(name)))
                .toList(),
            searchPath,
            search);
    standard.forEach(name -> schemas.put(name, INFORMATION_SCHEMA));
    // Within a path of one schema, no table can move.
    List<String> movable =
        names.stream()
            .filter(
                name ->
                    searchPath.size() > 1
                        && !PgCatalogDatabase.hasRelation(name)
                        && !standard.contains(name))
            .toList();
    return new NameResolution(
        schemas,
        found.currentSchema(),
        new NameSearch(searchPath, names, filled).withNames(movable));
  }

  /** The names that mean views of information_schema, of which the catalog knows nothing. */
  private static List<String> inInformationSchema(
      List<String> names, List<String> searchPath, Function<List<String>, NameResolution> search) {
    int position = searchPath.indexOf(INFORMATION_SCHEMA);
    if (position < 0) {
      return List.of();
    }
    // With this for the current schema, the answer lists every name that is found in another.
    NameResolution earlier =
        search.apply(
            Stream.concat(
                    Stream.of(ObjectNames.TEMPORARY_SCHEMA), searchPath.stream().limit(position))
                .toList());
    return names.stream()
        .filter(
            name ->
                PgCatalogDatabase.hasRelation(INFORMATION_SCHEMA + "." + name)
                    && !earlier.schemas().containsKey(name))
        .toList();
  }

  /** The tables that it reads FOR ... AS OF a known point, without their schemas. */
  private static List<String> pastLocalNames(SqlStatement statement) {
    if (!AsOfClause.mayBeIn(statement.text())) {
      return List.of();
    }
    SqlStatement subject =
        statement instanceof SqlStatement.Explain explain ? explain.statement() : statement;
    return subject.reads().stream()
        .flatMap(name -> PastTableName.parse(name).stream())
        .map(
            past ->
                new PastTableName(
                        ObjectNames.localName(past.table()), past.byVersion(), past.value())
                    .toString())
        .distinct()
        .toList();
  }

  /** Before it is resolved, a name without a schema looks like one in public. */
  private static List<String> unqualified(SqlStatement statement) {
    return statement
        .names()
        .filter(name -> name.equals(ObjectNames.localName(name)))
        .distinct()
        .toList();
  }

  /** Unless the path names them, the temporary schema comes first, and then pg_catalog. */
  private static boolean precedesPgCatalog(String schema, List<String> searchPath) {
    if (schema.equals(ObjectNames.TEMPORARY_SCHEMA) && !searchPath.contains(schema)) {
      return true;
    }
    String entry = searchPath.contains(schema) ? schema : ObjectNames.OWN_SCHEMA;
    return searchPath.indexOf(entry) < searchPath.indexOf("pg_catalog");
  }
}
