package io.stowage.catalog.table;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files that one attempt published, in the order of their ids. It is immutable.
 *
 * <p>To save memory, a file is not an object but a position in a few arrays, and its interval is
 * two positions in a shared list of bounds, called the edges.
 */
public final class AttemptFileGroup {
  /**
   * The attributes of the files that never change, with one array element for each file.
   *
   * @param names task and sequence, as one number
   * @param first the first partition of the edges that a file covers; without edges, its partition
   * @param last the last such partition
   * @param subpartitions empty if the files have none
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never leaves the package.
  record FileAttributeArrays(
      long[] names,
      int[] first,
      int[] last,
      long[] rows,
      long[] sizes,
      int[] checksums,
      List<Value> subpartitions) {
    FileAttributeArrays(int files, List<Value> subpartitions) {
      this(
          new long[files],
          new int[files],
          new int[files],
          new long[files],
          new long[files],
          new int[files],
          subpartitions.stream().map(MetadataInterner::subpartition).toList());
    }
  }

  final long attempt;
  final Optional<Scheme> edges;
  final FileAttributeArrays columns;
  private final List<List<WorkerId>> holders;
  private volatile long heapBytes = -1;

  AttemptFileGroup(
      long attempt,
      Optional<Scheme> edges,
      FileAttributeArrays columns,
      List<List<WorkerId>> holders) {
    this.attempt = attempt;
    this.edges = edges;
    this.columns = columns;
    this.holders = List.copyOf(holders);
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
    FileAttributeArrays columns =
        new FileAttributeArrays(
            files.size(), files.stream().flatMap(file -> file.subpartition().stream()).toList());
    for (int i = 0; i < files.size(); i++) {
      DataFile file = files.get(i);
      columns.names[i] = name(file.id());
      columns.first[i] = file.partition();
      columns.last[i] = file.partition();
      if (edges.isPresent()) {
        Scheme scheme = edges.get();
        columns.first[i] = file.interval().from().map(scheme::partitionOf).orElse(0);
        columns.last[i] =
            file.interval().to().map(scheme::partitionOf).orElse(scheme.partitions()) - 1;
      }
      columns.rows[i] = file.rows();
      columns.sizes[i] = file.size();
      columns.checksums[i] = file.checksum();
    }
    return new AttemptFileGroup(
        attempt,
        edges,
        columns,
        files.stream().map(file -> MetadataInterner.holders(file.holders())).toList());
  }

  /** The heap that it takes, without its edges. */
  long heapBytes() {
    if (heapBytes < 0) {
      heapBytes =
          MetadataSize.OBJECT / 2
              + (long) MetadataSize.FILE * size()
              + MetadataSize.sum(Set.copyOf(columns.subpartitions), MetadataSize::of);
    }
    return heapBytes;
  }

  public int size() {
    return holders.size();
  }

  /** The position of one of this attempt's files; negative if it was not published. */
  public int indexOf(FileId id) {
    return Arrays.binarySearch(columns.names, name(id));
  }

  public List<WorkerId> holders(int index) {
    return holders.get(index);
  }

  public FileId id(int index) {
    return new FileId(
        attempt, (int) (columns.names[index] >> Integer.SIZE), (int) columns.names[index]);
  }

  public DataFile file(int index) {
    RoutingInterval interval =
        edges
            .map(
                scheme ->
                    new RoutingInterval(
                        scheme.interval(columns.first[index]).from(),
                        scheme.interval(columns.last[index]).to()))
            .orElse(RoutingInterval.ALL);
    int partition = edges.isPresent() ? 0 : columns.first[index];
    return new DataFile(
            id(index),
            interval,
            partition,
            columns.rows[index],
            columns.sizes[index],
            columns.checksums[index],
            holders(index))
        .inSubpartition(
            columns.subpartitions.isEmpty()
                ? Optional.empty()
                : Optional.of(columns.subpartitions.get(index)));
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
    int first = columns.first[index];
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
    RoutingInterval interval = edges.orElseThrow().interval(columns.first[index]);
    return interval.from().map(scheme::partitionOf).orElse(0);
  }

  /** The rows that a file was written with. */
  long rows(int index) {
    return columns.rows[index];
  }

  /** The same files, with new holders at some positions. */
  AttemptFileGroup withHolders(Map<Integer, List<WorkerId>> changes) {
    List<List<WorkerId>> changed = changes.isEmpty() ? holders : new ArrayList<>(holders);
    changes.forEach((index, workers) -> changed.set(index, MetadataInterner.holders(workers)));
    var next = new AttemptFileGroup(attempt, edges, columns, changed);
    next.heapBytes = heapBytes;
    return next;
  }

  /** The same files. Those without holders here get them from another table's group. */
  AttemptFileGroup withMissingHoldersFrom(AttemptFileGroup other) {
    return new AttemptFileGroup(
        attempt,
        edges,
        columns,
        IntStream.range(0, size())
            .mapToObj(i -> holders(i).isEmpty() ? other.holders(i) : holders(i))
            .toList());
  }

  /** The holders of each file. */
  List<List<WorkerId>> holderLists() {
    return holders;
  }

  private static long name(FileId id) {
    return (long) id.task() << Integer.SIZE | Integer.toUnsignedLong(id.sequence());
  }

  private static Stream<RoutingPoint> ends(DataFile file) {
    return Stream.concat(file.interval().from().stream(), file.interval().to().stream());
  }
}
