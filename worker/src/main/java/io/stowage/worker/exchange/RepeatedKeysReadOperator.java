package io.stowage.worker.exchange;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.worker.output.FingerprintList;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of some shuffle partitions whose keys occur more than once, and a few others. It
 * fetches a fingerprint of every row's key, and then the rows whose fingerprints repeat.
 *
 * <pre>
 *   sender   fingerprints      is asked for the rows with
 *   a        3, 17, 40         17
 *   b        17, 25, 25, 61    17, 25
 * </pre>
 *
 * Equal keys have equal fingerprints, so every group arrives either whole or not at all. It fails
 * if a sender lists or sends another number of rows than it should.
 */
final class RepeatedKeysReadOperator implements BatchOperator {
  /** Each fingerprint is held in its list, and while all are sorted and compared. */
  private static final int MEMORY_PER_ROW = 4 * Integer.BYTES;

  private final ShuffleReadOperator everyRow;
  private final List<ReceivedShufflePartition> partitions;
  private final FingerprintQuery listing;
  private final ShuffleDownloader downloader;
  private final TransferScheduler.Rank rank;
  private final TaskContext context;
  private final MemoryReservation memory;
  private final PendingFutures calls = new PendingFutures();
  private final Deque<Selection> unrequested = new ArrayDeque<>();
  private final Deque<Requested> requested = new ArrayDeque<>();
  private Iterator<Batch> arrived = Collections.emptyIterator();
  private State state = State.NEW;

  private enum State {
    NEW,
    SELECTING,
    READING_EVERY_ROW
  }

  /** The rows to fetch of some blocks, and about their size in memory. */
  private record Selection(BlockRange piece, FingerprintList wanted, long bytes) {}

  /**
   * The wanted rows may be the only wide ones, so {@code bytes} is the size of all their blocks.
   */
  private record Requested(long bytes, CompletableFuture<Iterator<Batch>> rows) {}

  /** It falls back to {@code everyRow} if there is no memory for the fingerprints. */
  RepeatedKeysReadOperator(
      ShuffleReadOperator everyRow,
      List<ReceivedShufflePartition> partitions,
      FingerprintQuery listing,
      ShuffleDownloader downloader,
      TransferScheduler.Rank rank,
      TaskContext context) {
    this.everyRow = everyRow;
    this.partitions = partitions;
    this.listing = listing;
    this.downloader = downloader;
    this.rank = rank;
    this.context = context;
    this.memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return everyRow.columns();
  }

  @Override
  public @Nullable Batch next() {
    if (state == State.NEW) {
      state = State.READING_EVERY_ROW;
      if (memory.tryResize(MEMORY_PER_ROW * ReceivedShufflePartition.rowsOf(partitions))) {
        state = State.SELECTING;
        select();
        memory.resize(0);
      }
    }
    if (state == State.READING_EVERY_ROW) {
      return everyRow.next();
    }
    while (!arrived.hasNext()) {
      while (!unrequested.isEmpty() && memory.bytes() < downloader.pieceBytes()) {
        requested.add(request(unrequested.remove()));
        memory.resize(memory.bytes() + requested.getLast().bytes());
      }
      Requested first = requested.poll();
      if (first == null) {
        return null;
      }
      arrived = await(first.rows());
      memory.resize(memory.bytes() - first.bytes());
    }
    return arrived.next();
  }

  private void select() {
    List<BlockRange> pieces = downloader.piecesOf(partitions);
    double bytesPerRow = RepeatedKeysPolicy.bytesPerFingerprint(pieces.size());
    List<CompletableFuture<SenderFingerprints>> answers =
        pieces.stream()
            .map(
                it ->
                    calls.add(
                        downloader.query(
                            it,
                            listing,
                            rank,
                            (long) (bytesPerRow * it.estimate().rows()),
                            SenderFingerprints::decode)))
            .toList();
    List<SenderFingerprints> lists = answers.stream().map(this::await).toList();
    List<FingerprintList> wanted = SenderFingerprints.repeatedOfEach(lists);
    Map<ShufflePartitionRequest, Long> listed = new HashMap<>();
    for (int i = 0; i < pieces.size(); i++) {
      BlockRange piece = pieces.get(i);
      listed.merge(piece.partition().request(), (long) lists.get(i).rows(), Long::sum);
      if (wanted.get(i).size() > 0) {
        unrequested.add(
            new Selection(
                piece,
                wanted.get(i),
                piece.estimate().bytes() * wanted.get(i).size() / lists.get(i).rows()));
      }
    }
    for (ReceivedShufflePartition partition : partitions) {
      partition.requireRows(
          listed.getOrDefault(partition.request(), 0L), partition.announced().measure().rows());
      if (partition instanceof ReceivedShufflePartition.Downloaded remote) {
        remote.noteThatBlocksStay();
      }
    }
  }

  private Requested request(Selection selection) {
    var question =
        new FingerprintQuery.RowsWith(
            ImmutableBytes.adopt(selection.wanted().encode(CodingLevel.STANDARD)));
    return new Requested(
        Math.max(selection.piece().bytes(), selection.piece().estimate().bytes()),
        calls.add(
            downloader.query(
                selection.piece(),
                listing.asking(question),
                rank,
                selection.bytes() / ShufflePartitionRequest.SHRINKAGE,
                blocks -> decode(selection, blocks))));
  }

  /**
   * Compressed rows may be far larger than their blocks, so each block is decoded to be counted,
   * and again when it is read.
   */
  private Iterator<Batch> decode(Selection selection, List<ByteBuffer> blocks) {
    BlockCodec codec = new BlockCodec(types());
    Supplier<Stream<Batch>> rows = () -> blocks.stream().map(ByteBuffer::array).map(codec::decode);
    selection
        .piece()
        .partition()
        .requireRows(rows.get().mapToLong(Batch::rows).sum(), selection.wanted().size());
    return rows.get().iterator();
  }

  private <R> R await(CompletableFuture<R> answer) {
    context.checkCancelled();
    return ShuffleDownloader.await(answer);
  }

  @Override
  public void close() {
    state = State.READING_EVERY_ROW;
    calls.failAll(ShuffleDownloader.cancelled());
    memory.close();
    everyRow.close();
  }
}
