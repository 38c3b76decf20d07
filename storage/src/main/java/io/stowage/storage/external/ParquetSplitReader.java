package io.stowage.storage.external;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.objectstore.ObjectReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the row groups of a Parquet file whose middle lies in a split, one at a time. Only the
 * wanted columns are fetched, and a row group is skipped if its statistics rule out a match.
 */
final class ParquetSplitReader implements FileColumnReader {
  private static final int COLUMNS_AT_ONCE = 8;

  private record StoredColumn(String name, ParquetColumnReader reader) {}

  private record PositionedRowGroup(RowGroup group, long firstRow) {}

  private final ObjectReader object;
  private final ParquetFileColumns file;
  private final SparkLegacyCalendar calendar;
  private final ParquetWriterTrust trust;
  private final List<ExternalColumn> wanted;
  private final List<Optional<StoredColumn>> stored;
  private final List<StoredColumn> present;
  private final Deque<PositionedRowGroup> groups = new ArrayDeque<>();
  private final List<ColumnSchema> leaves;
  private final List<ParquetColumnReader.ColumnRows> readers = new ArrayList<>();
  private int batchRows;
  private long position;
  private long nextPosition;
  private long groupEnd;
  private ParquetDecodingMemory.Claim memory = ParquetDecodingMemory.Claim.NONE;

  ParquetSplitReader(
      ObjectReader object,
      ExternalSplit split,
      ExternalSource source,
      List<ExternalColumn> wanted,
      IntFunction<FieldSelection> selections,
      Predicate<IntFunction<MinMaxStatistics>> mayMatch) {
    this.file = new ParquetFileColumns(object, !wanted.isEmpty());
    this.object = file.object();
    this.wanted = wanted;
    try {
      List<ParquetSchemaNode> columns = file.columns();
      List<String> names =
          source.respell(
              object.object().url(), columns.stream().map(ParquetSchemaNode::name).toList());
      if (file.reader().getFileMetaData().numRows() > 0) {
        source.requireColumns(split.file(), names);
      }
      this.calendar = SparkLegacyCalendar.of(file.reader().getFileMetaData());
      this.trust = ParquetWriterTrust.of(file.reader().getFileMetaData().createdBy());
      this.stored =
          IntStream.range(0, wanted.size())
              .mapToObj(
                  c ->
                      find(wanted.get(c), columns, names)
                          .map(
                              column ->
                                  new StoredColumn(
                                      column.name(),
                                      readerOf(column, wanted.get(c), selections.apply(c)))))
              .toList();
      this.present = stored.stream().flatMap(Optional::stream).toList();
      this.leaves = present.stream().flatMap(it -> it.reader().leaves().stream()).toList();
      long firstRow = 0;
      for (RowGroup group : file.reader().getFileMetaData().rowGroups()) {
        if (group.numRows() > 0
            && isIn(split, group)
            && mayMatch.test(column -> boundsOf(column, group))) {
          groups.add(new PositionedRowGroup(group, firstRow));
        }
        firstRow += group.numRows();
      }
      this.object.expect(groups.stream().map(it -> wantedBytesOf(it.group())).toList());
    } catch (RuntimeException e) {
      file.close();
      throw file.failure(e);
    }
  }

  private List<ObjectReader.ByteRange> wantedBytesOf(RowGroup group) {
    return leaves.stream()
        .map(leaf -> group.columns().get(leaf.columnIndex()))
        .map(
            chunk ->
                new ObjectReader.ByteRange(
                    chunk.chunkStartOffset(),
                    chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize()))
        .toList();
  }

  private ParquetColumnReader readerOf(
      ParquetSchemaNode column, ExternalColumn described, FieldSelection selection) {
    Function<ColumnSchema, ParquetColumnMapping> mappings =
        leaf -> calendar.converting(leaf, file.mappingOf(leaf));
    return column.isFlat()
        ? new ParquetColumnReader.FlatColumn(column.firstLeaf(), mappings.apply(column.firstLeaf()))
        : new ParquetColumnReader.NestedColumn(
            new NestedColumnAssembler(
                column,
                selection,
                described.iceberg().parts(),
                mappings,
                described.type().isText()));
  }

  private static Optional<ParquetSchemaNode> find(
      ExternalColumn wanted, List<ParquetSchemaNode> columns, List<String> names) {
    boolean byId =
        wanted.fieldId().isPresent()
            && columns.stream().anyMatch(column -> column.fieldId().isPresent());
    return IntStream.range(0, columns.size())
        .filter(
            c ->
                byId
                    ? columns.get(c).fieldId().equals(wanted.fieldId())
                    : wanted.isNamed(names.get(c)))
        .mapToObj(columns::get)
        .findFirst()
        .filter(column -> !column.isUntyped());
  }

  /** A row group that no split would read shows that the footer is damaged. */
  private static boolean isIn(ExternalSplit split, RowGroup group) {
    long middle = middleOf(group);
    if (middle < 0 || middle >= split.file().object().size()) {
      throw new IllegalStateException("a row group lies outside the file");
    }
    return split.offset() <= middle && middle < split.end();
  }

  private static long middleOf(RowGroup group) {
    List<ColumnChunk> chunks = group.columns();
    long bytes = chunks.stream().mapToLong(chunk -> chunk.metaData().totalCompressedSize()).sum();
    return chunks.getFirst().chunkStartOffset() + bytes / 2;
  }

  private MinMaxStatistics boundsOf(int column, RowGroup group) {
    MinMaxStatistics unknown = MinMaxStatistics.unknown(1, 1);
    DataType type = wanted.get(column).type();
    return stored
        .get(column)
        .map(it -> it.reader() instanceof ParquetColumnReader.FlatColumn flat ? flat : null)
        .filter(it -> !calendar.changes(it.leaf(), it.mapping().type()))
        .filter(it -> ParquetBounds.holdFor(it.mapping().type(), type))
        .flatMap(it -> ParquetBounds.of(it.leaf(), chunkOf(it.leaf(), group).statistics(), trust))
        .orElse(unknown);
  }

  private static ColumnMetaData chunkOf(ColumnSchema leaf, RowGroup group) {
    return group.columns().get(leaf.columnIndex()).metaData();
  }

  @Override
  public Optional<DataType> typeOf(int column) {
    return stored.get(column).map(it -> typeOf(it.reader(), wanted.get(column).type().heldAs()));
  }

  /** Read as either kind of timestamp, an INT96 keeps its clock in UTC. */
  private static DataType typeOf(ParquetColumnReader reader, DataType wanted) {
    List<DataType> timestamps =
        Stream.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)
            .map(type -> reader.type() instanceof ArrayType ? new ArrayType(type) : type)
            .toList();
    boolean isInt96 =
        timestamps.contains(reader.type())
            && reader.leaves().stream().allMatch(leaf -> leaf.type() == PhysicalType.INT96);
    return isInt96 && timestamps.contains(wanted) ? wanted : reader.type();
  }

  @Override
  public @Nullable Batch next() {
    try {
      if (nextPosition == groupEnd) {
        closeReaders();
        if (groups.isEmpty()) {
          return null;
        }
        start(groups.removeFirst());
      }
      Batch batch = nextOfGroup();
      position = nextPosition;
      nextPosition += batch.rows();
      return batch;
    } catch (RuntimeException e) {
      throw file.failure(e);
    }
  }

  private void start(PositionedRowGroup next) {
    RowGroup group = next.group();
    nextPosition = next.firstRow();
    groupEnd = nextPosition + group.numRows();
    long bytes =
        leaves.stream().mapToLong(leaf -> chunkOf(leaf, group).totalUncompressedSize()).sum();
    batchRows =
        Math.clamp(Batch.TARGET_BYTES / Math.max(1, bytes / group.numRows()), 1, Batch.TARGET_ROWS);
    memory =
        ParquetDecodingMemory.SHARED.claim(
            object, leaves.stream().map(leaf -> chunkOf(leaf, group)).toList());
    Iterator<ParquetChunkReader> chunks =
        leaves.stream()
            .gather(
                Gatherers.mapConcurrent(
                    COLUMNS_AT_ONCE,
                    leaf ->
                        new ParquetChunkReader(
                            object, leaf, group.columns().get(leaf.columnIndex()))))
            .toList()
            .iterator();
    for (StoredColumn column : present) {
      List<ParquetChunkReader> own =
          column.reader().leaves().stream().map(_ -> chunks.next()).toList();
      readers.add(within(column, () -> column.reader().open(own, group.numRows())));
    }
  }

  private <T> T within(StoredColumn column, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (StowageException e) {
      throw String.valueOf(e.getMessage()).contains(object.object().url())
          ? e
          : ParquetFileColumns.inColumn(object.object().url(), column.name(), e);
    }
  }

  /** A batch ends where a page of any column does. */
  private Batch nextOfGroup() {
    int rows = (int) Math.min(batchRows, groupEnd - nextPosition);
    for (int c = 0; c < readers.size(); c++) {
      rows = Math.min(rows, within(present.get(c), readers.get(c)::available));
    }
    int count = rows;
    return Batch.of(
        rows,
        IntStream.range(0, readers.size())
            .mapToObj(c -> within(present.get(c), () -> readers.get(c).take(count)))
            .toList());
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long retainedBytes() {
    return memory.bytes();
  }

  private void closeReaders() {
    readers.clear();
    memory.release().run();
    memory = ParquetDecodingMemory.Claim.NONE;
  }

  @Override
  public void close() {
    closeReaders();
    file.close();
  }
}
