package io.stowage.worker.output;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.storage.disk.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Writes the pages that no longer fit in memory as one run of encoded blocks. It divides the run as
 * finely as full blocks allow, so that nearly every block can be sent as it lies, whatever cuts its
 * reader chooses later.
 */
record OutputRunWriter(
    List<DataType> types,
    BlockFile file,
    long pageBytes,
    CodingLevel level,
    TaskCheckpoint checkpoint) {
  /** Each of the final range bounds falls into one bucket of a run, which must be divided again. */
  private static final int BUCKETS_PER_RANGE = 8;

  private static final int FEWEST_ROWS_PER_BUCKET = 256;
  private static final int MOST_SAMPLED_BUCKETS = 8192;
  private static final int SAMPLES_PER_BUCKET = 4;

  /** Writes pages that were packed into {@code planned}, or in order if its bounds are open. */
  OutputRun write(List<HeldPage> pages, Optional<RowBuckets> planned) {
    if (planned.isEmpty()) {
      return encode(new OutputRun.InMemory(planned, pages), planned);
    }
    RowBuckets buckets = planned.get();
    Scheme cuts = buckets.route().cuts();
    long rows = pages.stream().mapToLong(HeldPage::rows).sum();
    if (cuts.isOpen()) {
      long count =
          Math.min((long) BUCKETS_PER_RANGE * cuts.partitions(), rows / FEWEST_ROWS_PER_BUCKET);
      return writeInRanges(
          pages, sampled(pages, buckets, rows, Math.clamp(count, 1, MOST_SAMPLED_BUCKETS)));
    }
    int each =
        Integer.highestOneBit(
            Math.clamp(rows / BlockRows.MOST_ROWS / cuts.partitions(), 1, buckets.perPartition()));
    return encode(
        new OutputRun.InMemory(planned, pages), Optional.of(new RowBuckets(buckets.route(), each)));
  }

  private RowBuckets sampled(List<HeldPage> pages, RowBuckets open, long rows, int count) {
    Routing routing = open.route().cuts().routing();
    List<DataType> keyTypes = open.route().keys().stream().map(ColumnOrLiteral::type).toList();
    int step = Math.clamp(rows / count / SAMPLES_PER_BUCKET, 1, BlockRows.MOST_ROWS);
    RowUnpacker unpacker = new RowUnpacker(types);
    List<RoutingPoint> points = new ArrayList<>();
    int row = 0;
    for (HeldPage held : pages) {
      checkpoint.check();
      try (RowPage page = held.open(ColumnSelection.all(types).positions())) {
        for (; row < page.rows(); row += step) {
          unpacker.add(page, row, row + 1);
        }
        row -= page.rows();
        open.keysOf(unpacker.take(VectorArena.HEAP))
            .toRows(keyTypes)
            .forEach(keys -> points.add(routing.pointOf(keys)));
      }
    }
    points.sort(routing::compare);
    return open.withCuts(
        Scheme.through(
            routing,
            IntStream.range(1, count)
                .mapToObj(i -> points.get((int) ((long) i * points.size() / count)))));
  }

  /** Each page is closed once it has been packed again, so that this takes no more memory. */
  private OutputRun writeInRanges(List<HeldPage> pages, RowBuckets ranges) {
    Optional<RowBuckets> buckets = Optional.of(ranges);
    List<HeldPage> divided = new ArrayList<>();
    BucketingPacker packer =
        new BucketingPacker(
            types, buckets, pageBytes, page -> divided.add(new HeldPage(page, file)));
    RowUnpacker unpacker = new RowUnpacker(types);
    for (HeldPage page : pages) {
      for (OutputBlock block :
          BlockCutter.cut(
                  List.of(page),
                  1,
                  List.of(RowBuckets.Span.WHOLE),
                  ColumnSelection.all(types),
                  checkpoint)
              .getFirst()) {
        packer.add(block.read(unpacker, VectorArena.HEAP));
      }
      page.close();
    }
    packer.flush();
    return encode(new OutputRun.InMemory(buckets, divided), buckets);
  }

  private OutputRun encode(OutputRun.InMemory run, Optional<RowBuckets> stored) {
    ColumnSelection all = ColumnSelection.all(types);
    ShuffleBlockCodec codec = new ShuffleBlockCodec(types);
    List<RowBuckets.Span> spans = run.spansFor(stored.map(it -> it.withCuts(it.scheme()).route()));
    List<List<OutputBlock.Stored>> ofBucket = new ArrayList<>();
    for (List<OutputBlock> bucket : run.blocks(spans, all, checkpoint)) {
      ofBucket.add(new ArrayList<>(bucket.size()));
      for (OutputBlock block : bucket) {
        checkpoint.check();
        ByteRange range = file.append(block.encode(codec, Optional.of(level)));
        ofBucket.getLast().add(new OutputBlock.Stored(file, range, all, block.measure()));
      }
    }
    run.pages().forEach(HeldPage::close);
    return new OutputRun.OnDisk(stored, ofBucket);
  }
}
