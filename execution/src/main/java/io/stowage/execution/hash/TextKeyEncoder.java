package io.stowage.execution.hash;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a text key in one of two ways, which the first batch decides. Long text, and text from a
 * small dictionary, becomes ids of a {@link StringInternTable}, and each entry is looked up only
 * once, however many rows and batches use it. Other text becomes {@link ShortTextLanes}.
 */
final class TextKeyEncoder implements KeyColumnEncoder {
  private static final int LARGEST_DICTIONARY = 1 << 20;

  /** The ids of up to this many texts are found faster than the texts' own bytes are read. */
  private static final int SMALL_DICTIONARY = 1 << 10;

  private static final int UNKNOWN = -1;

  /** A batch with fewer rows than this does not replace the cached dictionary. */
  private static final int FEWEST_ROWS = 64;

  private enum Mode {
    UNDECIDED,
    IDS,
    BYTES
  }

  private final StringInternTable table;
  private final boolean insertsNewKeys;
  private Mode mode;
  private @Nullable TextEntryBuffer dictionary;

  /** The ids of the dictionary's entries. Empty until the dictionary has proved to repeat. */
  private int[] known = new int[0];

  TextKeyEncoder() {
    this(new StringInternTable(), true, Mode.UNDECIDED);
  }

  private TextKeyEncoder(StringInternTable table, boolean insertsNewKeys, Mode mode) {
    this.table = table;
    this.insertsNewKeys = insertsNewKeys;
    this.mode = mode;
  }

  @Override
  public void encode(Vector keys, List<LongVector> lanes, VectorArena arena) {
    TextVector text = (TextVector) keys;
    int rows = text.size();
    // NULLs have the same lanes either way.
    if (mode == Mode.UNDECIDED && text.nullCount() < rows) {
      boolean few =
          text.entries().count() <= (text.codes() == null ? FEWEST_ROWS : SMALL_DICTIONARY);
      boolean mostlyLong =
          text.totalLength() >= (long) ShortTextLanes.FIRST_ID * (rows - text.nullCount());
      mode = (few || mostlyLong || repeatsEntries(text)) ? Mode.IDS : Mode.BYTES;
    }
    if (mode == Mode.BYTES) {
      ShortTextLanes.encode(text, tooLong -> ids(tooLong, arena), lanes, arena);
      return;
    }
    int[] ids = ids(text, arena);
    lanes.add(
        LongVector.coded(
            ids, ShortTextLanes.FIRST_ID, 1, table.lastId(), text.nulls(), rows, arena));
    lanes.addAll(Collections.nCopies(ShortTextLanes.CHUNKS, LongVector.constant(0, rows)));
  }

  /** As the columns of a join's smaller side do, however many entries they have. */
  private static boolean repeatsEntries(TextVector text) {
    int[] codes = text.codes();
    if (codes == null || text.entries().count() > LARGEST_DICTIONARY) {
      return false;
    }
    BitSet used = new BitSet(text.entries().count());
    for (int row = 0; row < text.size(); row++) {
      used.set(codes[row]);
    }
    return used.cardinality() <= text.size() / 2;
  }

  /** A NULL, and a text that a reader does not find, get an id that no text has. */
  private int[] ids(TextVector text, VectorArena arena) {
    int[] codes = text.codes();
    int[] ids = arena.ints(text.size());
    if (codes != null && cachesDictionary(text)) {
      idsByCode(text, codes, ids);
    } else {
      idsByRow(text, ids);
    }
    return ids;
  }

  private boolean cachesDictionary(TextVector text) {
    int entries = text.entries().count();
    boolean again = text.entries().equals(dictionary);
    if (!again) {
      if (text.size() < FEWEST_ROWS) {
        return false;
      }
      dictionary = text.entries();
      known = new int[0];
    }
    if (known.length == 0
        && entries <= LARGEST_DICTIONARY
        && (again || entries <= text.size() / 2)) {
      known = new int[entries];
      Arrays.fill(known, UNKNOWN);
    }
    return known.length > 0;
  }

  private void idsByCode(TextVector text, int[] codes, int[] ids) {
    int[] ofEntry = known;
    for (int row = 0; row < text.size(); row++) {
      int id = ofEntry[codes[row]];
      if (id == UNKNOWN && !text.isNull(row)) {
        id = idOf(text, row, StringInternTable.hash(text, row));
        ofEntry[codes[row]] = id;
      }
      ids[row] = Math.max(id, StringInternTable.NULL);
    }
  }

  private void idsByRow(TextVector text, int[] ids) {
    int[] hashes = new int[Math.min(text.size(), LinearProbingIndex.STRIDE)];
    int[] guesses = new int[hashes.length];
    for (int from = 0; from < text.size(); from += hashes.length) {
      int rows = Math.min(hashes.length, text.size() - from);
      for (int i = 0; i < rows; i++) {
        hashes[i] = StringInternTable.hash(text, from + i);
      }
      table.guess(hashes, rows, guesses);
      for (int i = 0, row = from; i < rows; i++, row++) {
        if (text.isNull(row)) {
          ids[row] = StringInternTable.NULL;
        } else {
          ids[row] = table.isAt(guesses[i], text, row) ? guesses[i] : idOf(text, row, hashes[i]);
        }
      }
    }
  }

  private int idOf(TextVector text, int row, int hash) {
    return insertsNewKeys
        ? table.insert(text, row, hash)
        : Math.max(table.find(text, row, hash), StringInternTable.NULL);
  }

  @Override
  public Vector decode(Iterator<LongVector> lanes, VectorArena arena) {
    LongVector first = lanes.next();
    List<LongVector> chunks = Stream.generate(lanes::next).limit(ShortTextLanes.CHUNKS).toList();
    if (mode == Mode.BYTES) {
      return ShortTextLanes.decode(first, chunks, table.entries());
    }
    int[] codes = arena.ints(first.size());
    for (int row = 0; row < first.size(); row++) {
      int id = (int) first.get(row) - ShortTextLanes.FIRST_ID;
      codes[row] = first.isNull(row) ? StringInternTable.NULL : id;
    }
    return new TextVector(table.entries(), codes, first.nulls(), first.size(), arena);
  }

  @Override
  public KeyColumnEncoder reader() {
    return new TextKeyEncoder(table, false, mode);
  }

  /** Keeps the strings of a small dictionary, because the next rows will use them again. */
  @Override
  public void clear() {
    if (known.length == 0 || table.lastId() > 4 * SMALL_DICTIONARY) {
      table.clear();
      dictionary = null;
      known = new int[0];
      mode = Mode.UNDECIDED;
    }
  }

  @Override
  public int widestDecoded() {
    return mode == Mode.BYTES ? Math.max(ShortTextLanes.FIRST_ID, table.longest()) : Long.BYTES;
  }

  @Override
  public long bytes() {
    return table.bytes() + (long) Integer.BYTES * known.length;
  }

  @Override
  public long growthBytes() {
    return table.growthBytes();
  }
}
