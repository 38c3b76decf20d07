package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.join.HashJoinOperator;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.ConcatOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.execution.task.ExternalScanOperator.PreparedPredicates;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.IcebergDeleteFile;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Scan;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows of an Iceberg data file that its equality delete files list. That is an anti
 * join in which NULL matches NULL, which keeps the file's order and spills if the keys are many.
 */
final class EqualityDeleteFilter {
  /** The ids of columns that only this class reads are below those of any plan or other reader. */
  private static final int FIRST_OWN_ID = -(1 << 20);

  private final TaskContext context;
  private final Location location;
  private final List<ExternalColumn> stored;
  private final List<Column> columns;
  private final List<Integer> fields;
  private int nextId = FIRST_OWN_ID;

  private EqualityDeleteFilter(TaskContext context, Scan scan, ExternalSource source) {
    this.context = context;
    this.location = source.location();
    this.stored = new ArrayList<>(source.columns());
    this.columns = new ArrayList<>(scan.columns());
    this.fields = new ArrayList<>(scan.fields());
  }

  /** Scans a split without the rows that were deleted by key. */
  static BatchOperator scan(
      TaskContext context,
      Scan scan,
      ExternalSource source,
      ExternalSplit split,
      Supplier<ObjectReader> opener,
      PreparedPredicates predicates) {
    Map<List<ExternalColumn>, List<StoredObject>> filesByKeys = new LinkedHashMap<>();
    for (IcebergDeleteFile file : split.file().deletes()) {
      if (file instanceof IcebergDeleteFile.Keys(StoredObject object, List<ExternalColumn> keys)) {
        filesByKeys.computeIfAbsent(keys, _ -> new ArrayList<>()).add(object);
      }
    }
    return filesByKeys.isEmpty()
        ? new ExternalScanOperator(context, scan, source, split, opener, predicates)
        : ProjectOperator.keeping(
            scan.columns(),
            new EqualityDeleteFilter(context, scan, source)
                .without(filesByKeys, split, opener, predicates));
  }

  private BatchOperator without(
      Map<List<ExternalColumn>, List<StoredObject>> filesByKeys,
      ExternalSplit split,
      Supplier<ObjectReader> opener,
      PreparedPredicates predicates) {
    Map<List<ExternalColumn>, List<Column>> dataKeys = new HashMap<>();
    filesByKeys
        .keySet()
        .forEach(keys -> dataKeys.put(keys, keys.stream().map(this::alsoRead).toList()));
    BatchOperator rows = read(stored, columns, fields, split, opener, predicates.onlySkipping());
    for (var group : filesByKeys.entrySet()) {
      BatchOperator deleted = keysIn(group.getValue(), group.getKey());
      List<Column> own = Objects.requireNonNull(dataKeys.get(group.getKey()));
      List<Join.Key> keys =
          IntStream.range(0, own.size())
              .mapToObj(i -> new Join.Key(own.get(i), deleted.columns().get(i), true))
              .toList();
      HashJoin join =
          new HashJoin(new Join(JoinKind.ANTI, keys, Literal.TRUE, columns), JoinSide.RIGHT);
      rows = new HashJoinOperator(context, join, rows, deleted, true);
    }
    return filtered(rows, predicates);
  }

  /** A condition must not see a deleted row, for which it may fail. */
  private static BatchOperator filtered(BatchOperator rows, PreparedPredicates predicates) {
    return new BatchOperator() {
      @Override
      public List<Column> columns() {
        return rows.columns();
      }

      @Override
      public @Nullable Batch next() {
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
          Batch kept = predicates.apply(batch);
          if (kept.rows() > 0) {
            return kept;
          }
        }
        return null;
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  /** The column of the data file for a key, which the scan may not read, or the table not have. */
  private Column alsoRead(ExternalColumn key) {
    int field = stored.stream().map(ExternalColumn::fieldId).toList().indexOf(key.fieldId());
    if (field < 0) {
      field = stored.size();
      stored.add(key);
    }
    if (!fields.contains(field)) {
      fields.add(field);
      columns.add(newColumn(stored.get(field)));
    }
    return columns.get(fields.indexOf(field));
  }

  private BatchOperator keysIn(List<StoredObject> files, List<ExternalColumn> keys) {
    List<Column> output = keys.stream().map(this::newColumn).toList();
    List<Integer> all = IntStream.range(0, keys.size()).boxed().toList();
    PreparedPredicates none = new PreparedPredicates(output, List.of(), List.of(), false);
    return new ConcatOperator(
        output,
        files.stream()
            .map(
                file ->
                    read(
                        keys,
                        output,
                        all,
                        ExternalSplit.whole(ExternalFile.of(file)),
                        () -> ObjectStore.of(location).open(file),
                        none))
            .toList());
  }

  private BatchOperator read(
      List<ExternalColumn> available,
      List<Column> output,
      List<Integer> positions,
      ExternalSplit split,
      Supplier<ObjectReader> opener,
      PreparedPredicates predicates) {
    return new ExternalScanOperator(
        context,
        new Scan(split.file().object().url(), output, positions, Literal.TRUE),
        new ExternalSource(location, ExternalFileFormat.PARQUET, available),
        split,
        opener,
        predicates);
  }

  private Column newColumn(ExternalColumn column) {
    return new Column(nextId--, column.name(), column.type());
  }
}
