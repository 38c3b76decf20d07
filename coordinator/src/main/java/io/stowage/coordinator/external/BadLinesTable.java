package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.StoredObject;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.storage.external.CsvBadLines;
import java.util.Collections;
import java.util.List;

/**
 * The lines that a {@code read_csv} would set aside. Its source has the columns that they fail to
 * fill.
 */
record BadLinesTable(Table table, ExternalSource source, List<ExternalFile> all)
    implements ExternalTable {
  private static final int EXPECTED_LINES = 1000;

  static ExternalTable of(ExternalTable load, List<StoredObject> files) {
    var guess =
        new FieldStatistics(
            0, 100L * EXPECTED_LINES, EXPECTED_LINES, Value.NULL, Value.NULL, List.of());
    var statistics =
        new TableStatistics(
            EXPECTED_LINES, 0, files.size(), Collections.nCopies(CsvBadLines.FIELDS.size(), guess));
    return new BadLinesTable(
        Table.external(load.table().name(), CsvBadLines.FIELDS, load.table().layout(), statistics),
        load.source(),
        files.stream().map(ExternalFile::of).toList());
  }

  @Override
  public boolean makesClaims() {
    return false;
  }

  @Override
  public List<ExternalFile> files(Scan scan) {
    return all;
  }
}
