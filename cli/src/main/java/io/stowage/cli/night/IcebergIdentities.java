package io.stowage.cli.night;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.statement.SqlStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells which of a night's names are one Iceberg table. Two locations may share a catalog, so
 * {@code lake.db.t} and {@code alias.db.t} are one table if they have one UUID. Where the cluster
 * knows no UUID, as for a table that the night has yet to create, they may be.
 */
public final class IcebergIdentities {
  /** What the cluster says of a name. */
  public sealed interface Identity {
    record Known(String uuid) implements Identity {}

    record Missing() implements Identity {}

    /** The user may not read it, its catalog is down, or it has no UUID. */
    record Unknown() implements Identity {}
  }

  /** Only of the names that may be another's alias. */
  private final Map<IcebergTableReference, Identity> identities = new HashMap<>();

  private final SetMultimap<String, IcebergTableReference> byLastName = LinkedHashMultimap.create();

  private final Function<IcebergTableReference, Identity> cluster;

  /** The targets of CREATE OR REPLACE and of IF NOT EXISTS. */
  private final List<IcebergTableReference> mayExist;

  IcebergIdentities(List<ScriptJob> night, Function<IcebergTableReference, Identity> cluster) {
    this.cluster = cluster;
    List<SqlStatement> statements =
        night.stream().flatMap(job -> job.statements().stream()).toList();
    mayExist =
        statements.stream()
            .filter(
                it ->
                    Set.of(StatementEffect.REPLACES, StatementEffect.MAY_CREATE)
                        .contains(StatementEffect.of(it)))
            .flatMap(it -> targetOf(it).stream())
            .toList();
    Set<String> written =
        statements.stream()
            .flatMap(statement -> targetOf(statement).stream())
            .map(IcebergIdentities::lastNameOf)
            .collect(Collectors.toSet());
    statements.stream()
        .filter(_ -> !written.isEmpty())
        .flatMap(statement -> IcebergTableReference.allIn(statement.text()).stream())
        .filter(table -> written.contains(lastNameOf(table)))
        .forEach(table -> byLastName.put(lastNameOf(table), table));
    byLastName.values().stream()
        .filter(table -> namesakesOf(table).findAny().isPresent())
        .forEach(table -> identities.put(table, cluster.apply(table)));
  }

  static Optional<IcebergTableReference> targetOf(SqlStatement statement) {
    return StatementEffect.withoutExplain(statement) instanceof SqlStatement.WriteToIceberg write
        ? Optional.of(write.table())
        : Optional.empty();
  }

  /** Catalogs may put namespaces before a name, or ignore its case, but do not change it. */
  static String lastNameOf(IcebergTableReference table) {
    return table.path().substring(table.path().lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
  }

  private Stream<IcebergTableReference> namesakesOf(IcebergTableReference table) {
    return byLastName.get(lastNameOf(table)).stream()
        .filter(other -> !other.equals(table))
        .filter(
            other ->
                !other.location().equals(table.location())
                    || other.path().equalsIgnoreCase(table.path()));
  }

  /** Whether the object is an Iceberg table that exists, and that the night would create if not. */
  boolean mayBeReplaced(String object) {
    return mayExist.stream()
        .anyMatch(
            table ->
                objectOf(table).equals(object)
                    && !(cluster.apply(table) instanceof Identity.Missing));
  }

  boolean isEmpty() {
    return byLastName.isEmpty();
  }

  /** The same for all names that are known to be one table. */
  String objectOf(IcebergTableReference table) {
    Identity own = identities.get(table);
    return "iceberg:"
        + byLastName.get(lastNameOf(table)).stream()
            .filter(other -> own instanceof Identity.Known && own.equals(identities.get(other)))
            .findFirst()
            .orElse(table);
  }

  /** For each object, the others that it may be. */
  SetMultimap<String, String> possibleAliases() {
    SetMultimap<String, String> aliases = LinkedHashMultimap.create();
    for (IcebergTableReference table : byLastName.values()) {
      namesakesOf(table)
          .filter(
              other ->
                  isUnknown(table) || isUnknown(other) || (isMissing(table) && isMissing(other)))
          .forEach(other -> aliases.put(objectOf(table), objectOf(other)));
    }
    return aliases;
  }

  private boolean isUnknown(IcebergTableReference table) {
    return identities.get(table) instanceof Identity.Unknown;
  }

  private boolean isMissing(IcebergTableReference table) {
    return identities.get(table) instanceof Identity.Missing;
  }
}
