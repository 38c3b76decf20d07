package io.stowage.model.external;

import java.util.List;

/** A file that lists deleted rows of an Iceberg data file, and perhaps of others too. */
public sealed interface IcebergDeleteFile {
  StoredObject object();

  /**
   * A Parquet file of paths and row positions.
   *
   * @param dataFilePath the data file's path, spelled as its manifest spells it
   */
  record Positions(StoredObject object, String dataFilePath) implements IcebergDeleteFile {}

  /** A bitmap of row positions, in a range of a Puffin file's bytes. */
  record PositionBitmap(StoredObject object, long offset, int length)
      implements IcebergDeleteFile {}

  /** A Parquet file of keys. A row is deleted if it has one of them, where NULL equals NULL. */
  record Keys(StoredObject object, List<ExternalColumn> columns) implements IcebergDeleteFile {
    public Keys {
      columns = List.copyOf(columns);
    }
  }
}
