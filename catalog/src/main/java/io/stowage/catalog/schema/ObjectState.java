package io.stowage.catalog.schema;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import java.util.List;
import java.util.Optional;

/**
 * Enough of an object to tell whether it has changed. Compactions and automatic layouts do not
 * count as changes, since undoing one loses nothing.
 *
 * @param definitionVersion a table's layout version, or {@link ObjectDefinition#definedAt}
 * @param declaredLayouts the second layouts that users have added
 * @param attributes a digest of the owner, the grants and the comments
 */
public record ObjectState(
    long id,
    long definitionVersion,
    long dataVersion,
    List<String> declaredLayouts,
    String attributes,
    List<TableConstraint> plainIndexes) {
  static ObjectState of(
      long id, Optional<Table> table, ObjectDefinition definition, String rights) {
    Hasher attributes = Hashing.sha256().newHasher().putUnencodedChars(rights);
    definition
        .comments()
        .forEach(
            (column, text) ->
                attributes.putUnencodedChars(
                    " " + SqlIdentifiers.quote(column) + " " + SqlIdentifiers.quote(text)));
    definition.history().retentionMillis().ifPresent(attributes::putLong);
    return new ObjectState(
        id,
        table.map(Table::layoutVersion).orElseGet(definition::definedAt),
        table.map(Table::dataVersion).orElse(0L),
        table.stream()
            .flatMap(own -> own.secondLayouts().stream())
            .filter(layout -> !layout.automatic())
            .map(SecondLayout::name)
            .toList(),
        attributes.hash().toString(),
        table.map(Table::plainIndexes).orElse(List.of()));
  }

  ObjectState withAttributes(String other) {
    return new ObjectState(
        id, definitionVersion, dataVersion, declaredLayouts, other, plainIndexes);
  }

  ObjectState withoutPlainIndexes() {
    return new ObjectState(
        id, definitionVersion, dataVersion, declaredLayouts, attributes, List.of());
  }

  /** A state that no table is in, whatever layouts it is given, since none has an empty name. */
  ObjectState withLostLayout() {
    return new ObjectState(
        id, definitionVersion, dataVersion, List.of(""), attributes, plainIndexes);
  }

  /** Whether the two are the same table, with at most other rows and second layouts. */
  boolean differsOnlyInRowsFrom(ObjectState other) {
    return id == other.id
        && definitionVersion == other.definitionVersion
        && attributes.equals(other.attributes);
  }
}
