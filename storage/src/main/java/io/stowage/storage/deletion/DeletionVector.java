package io.stowage.storage.deletion;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.ReplicaFileReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The positions of the deleted rows of one data file. On disk it is a Roaring bitmap in its
 * portable format, which takes at most two bytes for each deleted row and at most one bit for each
 * row of the file. For one thread.
 */
public final class DeletionVector {
  /** How the portable format begins. The second takes only two bytes. */
  private static final int COOKIE_WITHOUT_RUNS = 12346;

  private static final int COOKIE_WITH_RUNS = 12347;

  private final RoaringBitmap positions;

  private DeletionVector(RoaringBitmap positions) {
    this.positions = positions;
  }

  /**
   * Reads the deletion vector of a data file. It is empty if the file has none. Throws {@link
   * DamagedFileException} unless it is as it was written.
   */
  public static DeletionVector of(DataFile file, LocalDataFileStore store) {
    return new DeletionVector(
        file.deletionVector()
            .map(vector -> positionsIn(vector, file, store))
            .orElseGet(RoaringBitmap::new));
  }

  /** See {@link DataFile#rowsLostIn}. The data file itself stands for all its positions. */
  private static RoaringBitmap positionsIn(
      DataFile stored, DataFile file, LocalDataFileStore store) {
    RoaringBitmap positions = new RoaringBitmap();
    if (stored.id().equals(file.id())) {
      positions.add(0L, file.storedRows());
    } else {
      try (ReplicaFileReader reader = store.send(stored)) {
        positions.deserialize(reader.next(Math.toIntExact(stored.size())));
      } catch (IOException e) {
        throw DamagedFileException.corrupt(stored.id(), e.toString());
      }
    }
    stored.deletionVector().ifPresent(less -> positions.andNot(positionsIn(less, file, store)));
    if (positions.getLongCardinality() != stored.rows()) {
      throw DamagedFileException.corrupt(stored.id(), "it lists the wrong number of rows");
    }
    return positions;
  }

  /** Whether a file's first four bytes, as a little-endian number, fit a deletion vector. */
  public static boolean mayBeginWith(int word) {
    return word == COOKIE_WITHOUT_RUNS || (word & 0xFFFF) == COOKIE_WITH_RUNS;
  }

  public long count() {
    return positions.getLongCardinality();
  }

  /** How many of so many rows, from a position on, are deleted. */
  public int countAmong(long first, int rows) {
    return first > Integer.MAX_VALUE ? 0 : (int) positions.rangeCardinality(first, first + rows);
  }

  public long retainedBytes() {
    return positions.getLongSizeInBytes();
  }

  /**
   * Selects the rows of one page that are not deleted, and returns their number.
   *
   * @param first the position in the file of the page's first row
   * @param selection has all the page's {@code rows}, ascending, and is narrowed in place
   */
  public int selectLive(long first, int rows, int[] selection) {
    if (positions.isEmpty() || first > Integer.MAX_VALUE) {
      return rows;
    }
    PeekableIntIterator deleted = positions.getIntIterator();
    deleted.advanceIfNeeded((int) first);
    int[] all = SelectionVectors.all(rows);
    int count = 0;
    int from = 0;
    while (deleted.hasNext() && deleted.peekNext() < first + rows) {
      int row = (int) (deleted.next() - first);
      System.arraycopy(all, from, selection, count, row - from);
      count += row - from;
      from = row + 1;
    }
    System.arraycopy(all, from, selection, count, rows - from);
    return count + rows - from;
  }

  public void add(long position) {
    if (position > Integer.MAX_VALUE) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "rows can be deleted only from the first %,d of a file; give the table more partitions"
              .formatted(Integer.MAX_VALUE));
    }
    positions.add((int) position);
  }

  public ByteBuffer serialize() {
    positions.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(positions.serializedSizeInBytes());
    positions.serialize(bytes);
    return bytes.flip();
  }
}
