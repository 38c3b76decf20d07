package io.stowage.coordinator.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a COPY FROM a URL into an INSERT that reads the files with the table's names and types. */
record CopyFromFilesPlanner(PlanningSnapshot snapshot, SqlStatement.CopyFromFiles copy) {
  SqlStatement.Insert asInsert() {
    if (copy.ledger().isPresent()) {
      // A step gets its ledger back if it is parsed again, to follow its table to another schema.
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE,
          "table \"%s\" was moved during this COPY; send it again".formatted(copy.table()));
    }
    copy.files().ifPresent(snapshot.external()::readOnly);
    Table table = snapshot.tables().get(copy.table());
    List<Field> filled =
        snapshot.binder().positions(table, copy.columns()).stream()
            .map(table.fields()::get)
            .toList();
    String call = readerFor(filled).toString();
    var query =
        (SqlStatement.Select)
            StatementParser.parseOne("SELECT %s FROM %s".formatted(namesOf(filled.stream()), call));
    return new SqlStatement.Insert(copy.text(), copy.table(), copy.columns(), query.query());
  }

  private ExternalTableName readerFor(List<Field> filled) {
    Optional<String> ofFile = copy.reader().filenameColumn();
    List<Field> read =
        filled.stream().filter(field -> !ofFile.equals(Optional.of(field.name()))).toList();
    if (read.isEmpty() || (ofFile.isPresent() && read.size() == filled.size())) {
      throw new StowageException(
          SqlState.UNDEFINED_COLUMN,
          "FILENAME must name one of several columns that the COPY fills");
    }
    Map<String, String> options = new HashMap<>(copy.reader().options());
    options.put(
        "columns",
        read.stream()
            .map(field -> SqlIdentifiers.quote(field.name()) + " " + PgType.of(field))
            .collect(Collectors.joining(", ")));
    options.put(ExternalTableName.AS_COPY, "true");
    String unrounded =
        namesOf(read.stream().filter(field -> ExternalColumn.holdsIntegers(field.type())));
    if (!unrounded.isEmpty()) {
      options.put("unrounded", unrounded);
    }
    return new ExternalTableName(copy.reader().function(), copy.reader().urls(), options);
  }

  private static String namesOf(Stream<Field> fields) {
    return fields
        .map(field -> SqlIdentifiers.quote(field.name()))
        .collect(Collectors.joining(", "));
  }
}
