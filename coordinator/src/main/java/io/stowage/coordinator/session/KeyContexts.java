package io.stowage.coordinator.session;

import com.google.common.base.Splitter;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.NameMeaning;
import io.stowage.coordinator.request.DeclaredTypes;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.KeyContext;
import io.stowage.coordinator.request.SearchedNames;
import io.stowage.coordinator.session.SessionNameResolver.ResolvedStatement;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out the {@link KeyContext} of a statement, as it was sent and as it was resolved. */
record KeyContexts(SqlStatement sent, ResolvedStatement resolved, List<String> path) {
  /** No real schema has this name, so resolving into it shows which names had none. */
  private static final String UNQUALIFIED = "\0";

  KeyContext context(
      boolean inTransaction,
      List<ParameterValue> parameters,
      ParameterOrigin origin,
      SessionNameResolver names) {
    boolean hasOwnPath = !path.equals(SessionNameResolver.ONLY_PUBLIC);
    List<PgType> describedTypes = origin.describedTypes();
    return new KeyContext(
        digest(inTransaction),
        origin.arguments(),
        Set.copyOf(ObjectNames.withOwnSchema(path, resolved.settings().user().name())),
        meanings(),
        made(),
        describedTypes.isEmpty()
            ? Map.of()
            : Map.of(
                JobSubmissionCodec.digestOf(sent.text()),
                describedTypes.stream()
                    .map(type -> Integer.toString(type.oid()))
                    .collect(Collectors.joining(","))),
        DeclaredTypes.NONE.followedBy(parameters),
        hasOwnPath ? JobSubmissionCodec.digestOf(path.toString()).hashCode() : 0,
        hasOwnPath && !textNeedsPath() && names.readsCurrentSchemaInView(resolved));
  }

  /** The types that the parameters of this statement had when the holder's client sent it. */
  static Optional<List<PgType>> describedTypes(KeyHolder holder, SqlStatement statement) {
    return Optional.ofNullable(
            holder.parameterTypes().get(JobSubmissionCodec.digestOf(statement.text())))
        .map(
            oids ->
                Splitter.on(',')
                    .splitToStream(oids)
                    .flatMap(oid -> PgType.withOid(Long.parseLong(oid)).stream())
                    .toList());
  }

  /**
   * A transaction's writes to temporary tables are not tied to this session, because a repeat runs
   * them.
   */
  private String digest(boolean inTransaction) {
    List<Object> parts = new ArrayList<>();
    SqlTimeZone zone = resolved.settings().timeZone();
    if (!zone.isUtc()) {
      parts.add(zone.name());
    }
    if (!path.equals(SessionNameResolver.ONLY_PUBLIC) && textNeedsPath()) {
      parts.add(path);
    }
    if (!inTransaction
        && resolved.statement().changes().stream().anyMatch(ObjectNames::isTemporary)) {
      parts.add(resolved.settings().scope().temporary());
    }
    return parts.isEmpty() ? "" : JobSubmissionCodec.digestOf(parts.toString());
  }

  private boolean textNeedsPath() {
    return !SearchedNames.unqualified(sent).isEmpty()
        || SessionNameResolver.mayCallCurrentSchema(sent.text());
  }

  private Set<NameMeaning> meanings() {
    NameResolution resolution = resolved.settings().resolution();
    if (resolution.equals(NameResolution.PUBLIC)) {
      return Set.of();
    }
    SqlStatement marked =
        StatementParser.resolve(sent, new NameResolution(Map.of(), Optional.of(UNQUALIFIED)));
    Set<NameMeaning> meanings = new HashSet<>();
    unqualified(marked.reads().stream())
        .forEach(name -> meanings.add(meaning(resolution.existing(name), NameMeaning.Use.READ)));
    // A new name has the schema of the old one, and is not looked for.
    unqualified(marked.changes().stream().limit(newName(marked).isPresent() ? 1 : Long.MAX_VALUE))
        .forEach(
            name ->
                meanings.add(
                    creates(marked)
                        ? meaning(resolution.created(name), NameMeaning.Use.CREATE)
                        : meaning(resolution.existing(name), NameMeaning.Use.WRITE)));
    meanings.removeIf(meaning -> meaning.schema().equals(ObjectNames.PUBLIC_SCHEMA));
    return meanings;
  }

  private NameMeaning meaning(String object, NameMeaning.Use use) {
    return new NameMeaning(
        path.hashCode(), ObjectNames.localName(object), use, ObjectNames.schemaOf(object));
  }

  private static Stream<String> unqualified(Stream<String> marked) {
    return marked
        .filter(name -> ObjectNames.schemaOf(name).equals(UNQUALIFIED))
        .map(ObjectNames::localName);
  }

  private Set<String> made() {
    SqlStatement statement = resolved.statement();
    return Stream.concat(
            statement.changes().stream()
                .filter(name -> creates(statement) || ObjectNames.isSchema(name)),
            newName(statement).stream())
        .collect(Collectors.toSet());
  }

  private static boolean creates(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Explain explain -> creates(explain.statement());
      case SqlStatement.CreateTable _,
          SqlStatement.CreateTableAs _,
          SqlStatement.CreateTableFrom _,
          SqlStatement.CreateView _ ->
          true;
      default -> false;
    };
  }

  private static Optional<String> newName(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
            && change.command() instanceof SchemaCommand.RenameObject rename
        ? Optional.of(rename.newName())
        : Optional.empty();
  }
}
