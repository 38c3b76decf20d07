package io.stowage.catalog.table;

import com.google.common.collect.Lists;
import io.stowage.model.table.Digests;
import io.stowage.model.table.WorkerId;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/**
 * The holders of each file of an {@link AttemptFileGroup}, and the index from workers to its files.
 * It is immutable, and a change copies only the blocks that it touches.
 *
 * <p>The index has two levels. A bit for each worker, in the heap, says whether it holds any file
 * of a block. Only if so is the block read, which may be on disk.
 */
final class FileHolderLists extends AbstractList<List<WorkerId>> implements RandomAccess {
  private static final int FILES_PER_BLOCK = 1024;

  /** Is shown the {@link WorkerNumbers} of one file's holders, as a part of an array. */
  interface Visitor {
    void visit(int index, int[] workers, int from, int to);
  }

  private final int files;
  private final List<FileHolderBlock> blocks;

  private FileHolderLists(int files, List<FileHolderBlock> blocks) {
    this.files = files;
    this.blocks = List.copyOf(blocks);
  }

  static FileHolderLists of(List<List<WorkerId>> holders) {
    return new FileHolderLists(
        holders.size(),
        Lists.transform(Lists.partition(holders, FILES_PER_BLOCK), FileHolderBlock::of));
  }

  /** For so many files that nobody holds. */
  static FileHolderLists empty(int files) {
    Map<Integer, FileHolderBlock> bySize = new HashMap<>();
    return new FileHolderLists(
        files,
        Lists.transform(
            Lists.partition(Collections.nCopies(files, List.<WorkerId>of()), FILES_PER_BLOCK),
            block -> bySize.computeIfAbsent(block.size(), _ -> FileHolderBlock.of(block))));
  }

  /** The positions of the files that have holders here, and none in the other lists. */
  BitSet heldBeyond(FileHolderLists other) {
    return positions(
        block -> {
          BitSet held =
              blocks.get(block).equals(other.blocks.get(block))
                  ? new BitSet()
                  : blocks.get(block).held();
          if (!held.isEmpty()) {
            held.andNot(other.blocks.get(block).held());
          }
          return held;
        });
  }

  /** The same lists, with new ones at some positions. */
  FileHolderLists with(Map<Integer, List<WorkerId>> changes) {
    Map<Integer, Map<Integer, List<WorkerId>>> byBlock = new HashMap<>();
    changes.forEach(
        (index, holders) ->
            byBlock
                .computeIfAbsent(index / FILES_PER_BLOCK, _ -> new HashMap<>())
                .put(index % FILES_PER_BLOCK, holders));
    List<FileHolderBlock> next = new ArrayList<>(blocks);
    byBlock.forEach((block, own) -> next.set(block, blocks.get(block).with(own)));
    return new FileHolderLists(files, next);
  }

  @Override
  public int size() {
    return files;
  }

  @Override
  public List<WorkerId> get(int index) {
    return blocks.get(index / FILES_PER_BLOCK).get(index % FILES_PER_BLOCK);
  }

  /** Visits the files at these positions, and unpacks each of their blocks once. */
  void forEachOf(BitSet positions, Visitor visitor) {
    for (int i = positions.nextSetBit(0); i >= 0; ) {
      int first = i - i % FILES_PER_BLOCK;
      int[] starts = blocks.get(i / FILES_PER_BLOCK).starts();
      int[] workers = blocks.get(i / FILES_PER_BLOCK).workers();
      for (; i >= 0 && i < first + FILES_PER_BLOCK; i = positions.nextSetBit(i + 1)) {
        visitor.visit(i, workers, starts[i - first], starts[i - first + 1]);
      }
    }
  }

  /** Differs for other holders of any file. It never reads the disk. */
  long digest() {
    return blocks.stream().mapToLong(FileHolderBlock::digest).reduce(0, Digests::extend);
  }

  /** The length of the shortest list that is not empty. It never reads the disk. */
  int fewestHolders() {
    return blocks.stream().mapToInt(FileHolderBlock::fewestHolders).min().orElse(Integer.MAX_VALUE);
  }

  /** Whether any of these {@link WorkerNumbers} holds a file. It never reads the disk. */
  boolean hasAnyOf(BitSet workers) {
    for (FileHolderBlock block : blocks) {
      if (block.hasAnyOf(workers)) {
        return true;
      }
    }
    return false;
  }

  /** The positions of the files that any of these {@link WorkerNumbers} holds. */
  BitSet positionsOf(BitSet workers) {
    return positions(block -> blocks.get(block).positionsOf(workers));
  }

  /** The positions of the files whose holders were different in an earlier state. */
  BitSet changedSince(FileHolderLists earlier) {
    return positions(
        block ->
            blocks.get(block).equals(earlier.blocks.get(block))
                ? new BitSet()
                : blocks.get(block).changedSince(earlier.blocks.get(block)));
  }

  private BitSet positions(IntFunction<BitSet> inBlock) {
    BitSet all = new BitSet();
    for (int block = 0; block < blocks.size(); block++) {
      BitSet own = inBlock.apply(block);
      for (int i = own.nextSetBit(0); i >= 0; i = own.nextSetBit(i + 1)) {
        all.set(block * FILES_PER_BLOCK + i);
      }
    }
    return all;
  }
}
