package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.FileBucket;
import io.stowage.model.external.IcebergDeleteFile;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Describes Iceberg's data files and their delete files in the terms that workers understand. */
final class DataFileConverter {
  /** Each task is sent the delete files of each of its data files. */
  private static final long MOST_DELETE_LIST_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final IcebergTableName name;
  private final Table table;
  private final IcebergColumns columns;

  /** A delete file may apply to every data file, so each is described once. */
  private final Map<String, StoredObject> deleteFiles = new HashMap<>();

  private final Map<IcebergDeleteFile, IcebergDeleteFile> keyFiles = new HashMap<>();
  private final Map<Integer, Types.NestedField> keyFields = new HashMap<>();
  private long deleteListBytes;

  DataFileConverter(IcebergTableName name, Table table, IcebergColumns columns) {
    this.name = name;
    this.table = table;
    this.columns = columns;
  }

  PlannedDataFile convert(FileScanTask task) {
    DataFile data = task.file();
    PartitionSpec spec = task.spec();
    Map<Integer, Value> constants = new HashMap<>();
    Map<Integer, @Nullable Object> partitionValues = new HashMap<>();
    List<FileBucket> buckets = new ArrayList<>();
    for (int i = 0; i < spec.fields().size(); i++) {
      PartitionField field = spec.fields().get(i);
      Object value = data.partition().get(i, Object.class);
      OptionalInt count = IcebergColumns.bucketsOf(field);
      if (field.transform().isIdentity()) {
        partitionValues.put(field.sourceId(), value);
        columns
            .positionOf(field.sourceId())
            .ifPresent(
                at -> constants.put(at, IcebergTypes.toSql(columns.all().get(at).type(), value)));
      } else if (count.isPresent()) {
        int bucket = value instanceof Integer number ? number : 0;
        columns
            .keyPositionOf(field.sourceId())
            .ifPresent(at -> buckets.add(new FileBucket(at, bucket, count.getAsInt())));
      }
    }
    SortOrder order =
        data.sortOrderId() == null ? null : table.sortOrders().get(data.sortOrderId());
    return new PlannedDataFile(
        new ExternalFile(
            objectOf(data, FileFormat.PARQUET),
            data.recordCount(),
            constants,
            true,
            Optional.empty(),
            task.deletes().stream()
                .map(deletes -> convert(deletes, data, partitionValues))
                .toList()),
        buckets,
        order == null ? List.of() : columns.orderWithinFiles(order, spec));
  }

  private IcebergDeleteFile convert(
      DeleteFile deletes, DataFile data, Map<Integer, @Nullable Object> partitionValues) {
    deleteListBytes += deletes.location().length() + data.location().length();
    if (deleteListBytes > MOST_DELETE_LIST_BYTES) {
      throw name.error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "has too many delete files that may apply to each data file; filter it by its partitions, or rewrite its data files with another engine");
    }
    boolean isBitmap = deletes.format() == FileFormat.PUFFIN;
    StoredObject object =
        deleteFiles.computeIfAbsent(
            deletes.location(),
            _ -> objectOf(deletes, isBitmap ? FileFormat.PUFFIN : FileFormat.PARQUET));
    if (deletes.content() == FileContent.EQUALITY_DELETES) {
      List<ExternalColumn> keys =
          deletes.equalityFieldIds().stream().map(id -> deleteKey(id, partitionValues)).toList();
      return keyFiles.computeIfAbsent(new IcebergDeleteFile.Keys(object, keys), first -> first);
    }
    return isBitmap
        ? new IcebergDeleteFile.PositionBitmap(
            object, deletes.contentOffset(), Math.toIntExact(deletes.contentSizeInBytes()))
        : new IcebergDeleteFile.Positions(object, data.location());
  }

  /** A data file need not store a key that its partition gives. */
  private ExternalColumn deleteKey(int fieldId, Map<Integer, @Nullable Object> partitionValues) {
    Types.NestedField key = keyFields.computeIfAbsent(fieldId, this::keyField);
    return columns.external(key, partitionValues.getOrDefault(fieldId, key.initialDefault()));
  }

  /**
   * The key may have been dropped since. Its newest type is the widest that it has had. Nanoseconds
   * are cut off here, which would make different keys equal.
   */
  private Types.NestedField keyField(int fieldId) {
    return new TreeMap<>(table.schemas())
        .descendingMap().values().stream()
            .flatMap(schema -> Stream.ofNullable(schema.asStruct().field(fieldId)))
            .findFirst()
            .filter(column -> IcebergTypes.toSql(column.type()).isPresent())
            .filter(column -> column.type().typeId() != Type.TypeID.TIMESTAMP_NANO)
            .orElseThrow(
                () ->
                    unsupported(
                        "has rows that were deleted by field %d, which is nested, is in nanoseconds or has no type here"
                            .formatted(fieldId)));
  }

  private StoredObject objectOf(ContentFile<?> file, FileFormat expected) {
    if (file.format() != expected) {
      throw unsupported(
          "has the %s file %s, and only Parquet can be read"
              .formatted(file.format(), file.location()));
    }
    String url = ExternalUrls.canonical(file.location());
    if (!name.location().contains(url)) {
      throw name.error(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "has the file %s, which is not under %s".formatted(url, name.location()));
    }
    return new StoredObject(url, file.fileSizeInBytes(), "");
  }

  private StowageException unsupported(String problem) {
    return name.error(
        SqlState.FEATURE_NOT_SUPPORTED, problem + "; rewrite its data files with another engine");
  }
}
