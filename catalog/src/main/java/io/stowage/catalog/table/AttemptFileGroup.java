package io.stowage.catalog.table;

import com.google.common.collect.Lists;
import io.stowage.catalog.paging.PackedColumns;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The files that one attempt published, in the order of their ids. It is immutable.
 *
 * <p>To save memory, a file is not an object but a position in some {@link PackedColumns}, and its
 * interval is two positions in a shared list of bounds, called the edges.
 */
public final class AttemptFileGroup {
  /** What never changes about a file. */
  enum Attribute {
    TASK,
    SEQUENCE,
    /** The first partition of the edges that it covers; without edges, its partition. */
    FIRST_PARTITION,
    FURTHER_PARTITIONS,
    ROWS,
    SIZE,
    CHECKSUM,
    /** A position among the group's distinct subpartitions. */
    SUBPARTITION;

    @SuppressWarnings("EnumOrdinal") // The history stores the columns, so add new ones at the end.
    int column() {
      return ordinal();
    }
  }

  /** Collects a group's files, which must come in the order of their ids. */
  static final class Builder {
    private final long[][] attributes;
    private final Map<Value, Integer> subpartitions = new LinkedHashMap<>();

    Builder(int files) {
      attributes = new long[Attribute.values().length][files];
    }

    Builder set(int index, Attribute attribute, long value) {
      attributes[attribute.column()][index] = value;
      return this;
    }

    /** See {@link AttemptFileGroup#name}. */
    Builder setName(int index, long name) {
      return set(index, Attribute.TASK, name >> Integer.SIZE)
          .set(index, Attribute.SEQUENCE, Integer.toUnsignedLong((int) name));
    }

    void setSubpartition(int index, Value value) {
      int next = subpartitions.size();
      set(index, Attribute.SUBPARTITION, subpartitions.computeIfAbsent(value, _ -> next));
    }

    AttemptFileGroup build(long attempt, Optional<Scheme> edges, List<List<WorkerId>> holders) {
      return new AttemptFileGroup(
          attempt,
          edges,
          new PackedColumns(attributes),
          List.copyOf(subpartitions.keySet().stream().map(MetadataInterner::subpartition).toList()),
          FileHolderLists.of(holders));
    }
  }

  /** Beyond so many files, a group takes only some bits of the heap for each. */
  private static final int MOST_FILES_IN_HEAP = 48;

  final long attempt;
  final Optional<Scheme> edges;
  final PackedColumns attributes;
  final List<Value> subpartitions;
  private final FileHolderLists holders;

  /** The size of all its files, once that is known. */
  private volatile long bytes = -1;

  AttemptFileGroup(
      long attempt,
      Optional<Scheme> edges,
      PackedColumns attributes,
      List<Value> subpartitions,
      FileHolderLists holders) {
    this.attempt = attempt;
    this.edges = edges;
    this.attributes = attributes;
    this.subpartitions = subpartitions;
    this.holders = holders;
  }

  static AttemptFileGroup of(
      long attempt, TablePartitioning partitioning, List<DataFile> unordered) {
    List<DataFile> files =
        unordered.stream().sorted(Comparator.comparingLong(file -> name(file.id()))).toList();
    Optional<Scheme> edges =
        partitioning instanceof TablePartitioning.Partitioned partitioned
            ? Optional.of(
                MetadataInterner.scheme(
                    partitioned
                        .cuts()
                        .cutAt(files.stream().flatMap(AttemptFileGroup::ends).toList())))
            : Optional.empty();
    Builder group = new Builder(files.size());
    for (int i = 0; i < files.size(); i++) {
      DataFile file = files.get(i);
      int first = file.partition();
      int last = file.partition();
      if (edges.isPresent()) {
        Scheme scheme = edges.get();
        first = file.interval().from().map(scheme::partitionOf).orElse(0);
        last = file.interval().to().map(scheme::partitionOf).orElse(scheme.partitions()) - 1;
      }
      group
          .setName(i, name(file.id()))
          .set(i, Attribute.FIRST_PARTITION, first)
          .set(i, Attribute.FURTHER_PARTITIONS, last - first)
          .set(i, Attribute.ROWS, file.rows())
          .set(i, Attribute.SIZE, file.size())
          .set(i, Attribute.CHECKSUM, file.checksum());
      if (file.subpartition().isPresent()) {
        group.setSubpartition(i, file.subpartition().get());
      }
    }
    return group.build(attempt, edges, Lists.transform(files, DataFile::holders));
  }

  /** The heap that it would take if none of it were paged out, without its edges. */
  long heapBytes() {
    return MetadataSize.OBJECT / 2
        + (long) MetadataSize.FILE * size()
        + MetadataSize.sum(subpartitions, MetadataSize::of);
  }

  /** The part of {@link #heapBytes} that need not be in the heap. */
  long pageableBytes() {
    long files = Math.max(0, size() - MOST_FILES_IN_HEAP);
    return MetadataSize.FILE * files - files / 4;
  }

  public int size() {
    return holders.size();
  }

  /**
   * The position of one of this attempt's files; negative if it was not published, as in a binary
   * search.
   */
  public int indexOf(FileId id) {
    long wanted = name(id);
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      long name = name(id(middle));
      if (name == wanted) {
        return middle;
      } else if (name < wanted) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -low - 1;
  }

  public List<WorkerId> holders(int index) {
    return holders.get(index);
  }

  long get(int index, Attribute attribute) {
    return attributes.get(attribute.column(), Objects.checkIndex(index, size()));
  }

  public FileId id(int index) {
    return new FileId(
        attempt, (int) get(index, Attribute.TASK), (int) get(index, Attribute.SEQUENCE));
  }

  Optional<Value> subpartition(int index) {
    return subpartitions.isEmpty()
        ? Optional.empty()
        : Optional.of(subpartitions.get((int) get(index, Attribute.SUBPARTITION)));
  }

  /** Files of groups with equal edges that agree in this are in the same slice. */
  int firstPartition(int index) {
    return (int) get(index, Attribute.FIRST_PARTITION);
  }

  public DataFile file(int index) {
    int first = firstPartition(index);
    RoutingInterval interval =
        edges.isEmpty()
            ? RoutingInterval.ALL
            : new RoutingInterval(
                edges.get().interval(first).from(),
                edges.get().interval(first + (int) get(index, Attribute.FURTHER_PARTITIONS)).to());
    return new DataFile(
            id(index),
            interval,
            edges.isPresent() ? 0 : first,
            rows(index),
            get(index, Attribute.SIZE),
            (int) get(index, Attribute.CHECKSUM),
            holders(index))
        .inSubpartition(subpartition(index));
  }

  /**
   * A file as a part of a table with this layout. If the layout has lost its partition key or its
   * subpartitioning to a DROP COLUMN since the file was written, so has the file.
   */
  DataFile file(int index, Layout layout, Optional<Scheme> formerCuts) {
    DataFile file = file(index);
    if (edges.isPresent() && layout.partitioning() instanceof TablePartitioning.Unpartitioned) {
      file = file.unrouted(slice(index, layout, formerCuts));
    }
    return layout.subpartitioning().isEmpty() && file.subpartition().isPresent()
        ? file.inSubpartition(Optional.empty())
        : file;
  }

  /**
   * The slice that a file is in, or its partition if the layout has no slices.
   *
   * @param formerCuts see {@link TableVersion#formerCuts}
   */
  int slice(int index, Layout layout, Optional<Scheme> formerCuts) {
    int first = firstPartition(index);
    if (edges.isEmpty()) {
      return layout.partitioning() instanceof TablePartitioning.Partitioned ? 0 : first;
    }
    return switch (layout.partitioning()) {
      case TablePartitioning.Partitioned partitioned -> partitionIn(partitioned.slices(), index);
      case TablePartitioning.Unpartitioned(int partitions) -> {
        long position = formerCuts.map(cuts -> partitionIn(cuts, index)).orElse(first);
        yield (int) (position * partitions / formerCuts.orElse(edges.get()).partitions());
      }
      case TablePartitioning.Replicated _ -> 0;
    };
  }

  private int partitionIn(Scheme scheme, int index) {
    RoutingInterval interval = edges.orElseThrow().interval(firstPartition(index));
    return interval.from().map(scheme::partitionOf).orElse(0);
  }

  /** Those of these positions whose files are {@linkplain FileSelection#includes selected}. */
  BitSet selected(BitSet positions, FileSelection selection, Layout layout) {
    BitSet selected = positions;
    if (selection.subpartitions().isPresent() && layout.subpartitioning().isPresent()) {
      Set<Value> wanted = selection.subpartitions().get();
      BitSet numbers = new BitSet();
      for (int number = 0; number < subpartitions.size(); number++) {
        numbers.set(number, wanted.contains(subpartitions.get(number)));
      }
      if (numbers.isEmpty()) {
        return numbers;
      }
      int[] ofFile = column(Attribute.SUBPARTITION);
      selected = filtered(selected, i -> numbers.get(ofFile[i]));
    }
    if (!selection.hasAllIntervals()
        && edges.isPresent()
        && layout.partitioning() instanceof TablePartitioning.Partitioned) {
      BitSet wanted = new BitSet();
      selection.intervals().stream().flatMapToInt(edges.get()::partitionsOf).forEach(wanted::set);
      int[] first = column(Attribute.FIRST_PARTITION);
      int[] further = column(Attribute.FURTHER_PARTITIONS);
      selected =
          filtered(
              selected,
              i ->
                  further[i] == 0
                      ? wanted.get(first[i])
                      : !wanted.get(first[i], first[i] + further[i] + 1).isEmpty());
    }
    return selected;
  }

  private int[] column(Attribute attribute) {
    return attributes.ints(attribute.column(), 0, size());
  }

  private static BitSet filtered(BitSet positions, IntPredicate test) {
    BitSet passing = new BitSet();
    for (int i = positions.nextSetBit(0); i >= 0; i = positions.nextSetBit(i + 1)) {
      if (test.test(i)) {
        passing.set(i);
      }
    }
    return passing;
  }

  /** The size of the files at these positions. */
  long bytes(BitSet positions) {
    boolean all = positions.nextClearBit(0) >= size();
    if (all && bytes >= 0) {
      return bytes;
    }
    long sum = 0;
    for (int i = positions.nextSetBit(0); i >= 0; i = positions.nextSetBit(i + 1)) {
      sum += get(i, Attribute.SIZE);
    }
    if (all) {
      bytes = sum;
    }
    return sum;
  }

  /** The rows that a file was written with. */
  long rows(int index) {
    return get(index, Attribute.ROWS);
  }

  /** The same files, with new holders at some positions. */
  AttemptFileGroup withHolders(Map<Integer, List<WorkerId>> changes) {
    return new AttemptFileGroup(
        attempt,
        edges,
        attributes,
        subpartitions,
        changes.isEmpty() ? holders : holders.with(changes));
  }

  /** The same files, of which only those at these positions keep their holders. */
  AttemptFileGroup heldOnlyAt(BitSet positions) {
    if (positions.cardinality() < size() / 2) {
      Map<Integer, List<WorkerId>> held = new HashMap<>();
      positions.stream().forEach(i -> held.put(i, holders(i)));
      return new AttemptFileGroup(
          attempt, edges, attributes, subpartitions, FileHolderLists.empty(size()).with(held));
    }
    Map<Integer, List<WorkerId>> unheld = new HashMap<>();
    for (int i = positions.nextClearBit(0); i < size(); i = positions.nextClearBit(i + 1)) {
      if (!holders(i).isEmpty()) {
        unheld.put(i, List.of());
      }
    }
    // Any group with a gap is made anew, which the store takes for a hint of garbage.
    return positions.nextClearBit(0) >= size() ? this : withHolders(unheld);
  }

  /** The same files. Those without holders here get them from another table's group. */
  AttemptFileGroup withMissingHoldersFrom(AttemptFileGroup other) {
    Map<Integer, List<WorkerId>> missing = new HashMap<>();
    other.holders.heldBeyond(holders).stream().forEach(i -> missing.put(i, other.holders(i)));
    return withHolders(missing);
  }

  /** The holders of each file. */
  FileHolderLists holderLists() {
    return holders;
  }

  /** Task and sequence, as one number. */
  static long name(FileId id) {
    return (long) id.task() << Integer.SIZE | Integer.toUnsignedLong(id.sequence());
  }

  private static Stream<RoutingPoint> ends(DataFile file) {
    return Stream.concat(file.interval().from().stream(), file.interval().to().stream());
  }
}
