package io.stowage.columns.row;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.model.type.DataType;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes a page so that it is still packed when it has been read: its layout, its bucket index, and
 * the {@link VaryingBits} of its words. It has no checksum, so whoever carries the bytes must add
 * one. The format is only sent and spilled, and never stored.
 */
public final class PackedRowCodec {
  private enum Form {
    WHOLES,
    DOUBLES,
    NUMERICS,
    CODED_TEXT,
    INLINE_TEXT,
    HEAP
  }

  private static final List<Form> FORMS = List.of(Form.values());

  private PackedRowCodec() {}

  /** A page whose header has been encoded, so that its length is known. */
  public static final class Encoded {
    private final RowPage page;
    private final List<VaryingBits> words = new ArrayList<>();
    private final ByteArrayOutputStream header = new ByteArrayOutputStream(256);

    private Encoded(RowPage page) {
      this.page = page;
      RowRange rows = page.range();
      BucketIndex index = page.index().slice(rows.first(), rows.first() + rows.count());
      put(rows.width());
      put(index.bits());
      put(index.first());
      putAscending(index.starts(), index.starts().length - 1);
      for (int c = 0; c < rows.columns().length; c++) {
        put(rows.columns()[c], page.types().get(c), rows);
      }
      for (int word = 0; word < rows.width(); word++) {
        words.add(VaryingBits.of(rows, word));
        put(words.getLast().varying());
        put(words.getLast().common());
      }
    }

    public int bytes() {
      return Math.toIntExact(
          header.size()
              + words.stream().mapToLong(word -> word.bytes(page.rows())).sum()
              + VaryingBits.SLACK);
    }

    /** Writes {@link #bytes} bytes at the buffer's position. The page must still be open. */
    public void writeTo(ByteBuffer into) {
      into.put(header.toByteArray());
      for (int word = 0; word < words.size(); word++) {
        words.get(word).write(page.range(), word, into);
      }
      into.put(new byte[VaryingBits.SLACK]);
    }

    private void put(PackedColumn column, DataType type, RowRange rows) {
      switch (column) {
        case PackedWholes wholes -> put(Form.WHOLES, wholes);
        case PackedDoubles(PackedWholes bits) -> put(Form.DOUBLES, bits);
        case PackedNumerics(PackedWholes low, PackedWholes excess, PackedWholes scales) ->
            put(Form.NUMERICS, low, excess, scales);
        case CodedText text -> {
          TextEntryBuffer entries = text.dictionary();
          int[] offsets = entries.offsets();
          put(Form.CODED_TEXT, text.codes());
          putAscending(offsets, entries.count());
          header.write(entries.bytes(), offsets[0], offsets[entries.count()] - offsets[0]);
        }
        case InlineText(PackedWholes lengths, List<BitField> chunks) -> {
          put(Form.INLINE_TEXT, lengths);
          put(chunks.size());
          chunks.forEach(this::put);
        }
        case HeapColumn heap -> {
          byte[] block =
              new BlockCodec(List.of(type)).encode(Batch.of(rows.count(), heap.slice(rows)));
          put(Form.HEAP);
          put(block.length);
          header.writeBytes(block);
        }
      }
    }

    private void put(Form form, PackedWholes... components) {
      put(FORMS.indexOf(form));
      for (PackedWholes wholes : components) {
        put(wholes.nulls());
        put(wholes.codes());
        put(wholes.base());
        put(wholes.step());
        put(wholes.maxCode());
      }
    }

    private void put(BitField field) {
      put(field.bits());
      if (field.bits() > 0) {
        put((long) field.word() * Long.SIZE + field.shift());
      }
    }

    private void put(long number) {
      long rest = number;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        header.write((int) rest | 0x80);
      }
      header.write((int) rest);
    }

    private void putAscending(int[] offsets, int count) {
      put(count);
      for (int i = 0; i < count; i++) {
        put((long) offsets[i + 1] - offsets[i]);
      }
    }
  }

  public static Encoded encode(RowPage page) {
    return new Encoded(page);
  }

  /** Reads one page at the buffer's position, whose checksum has been verified. */
  public static RowPage read(List<DataType> types, ByteBuffer from) {
    int width = getInt(from);
    BucketIndex index = new BucketIndex(getInt(from), getInt(from), getAscending(from));
    int rows = index.starts()[index.starts().length - 1];
    PackedColumn[] columns = new PackedColumn[types.size()];
    Arrays.setAll(columns, c -> getColumn(from, types.get(c)));
    VaryingBits[] words = new VaryingBits[width];
    Arrays.setAll(words, _ -> new VaryingBits(getLong(from), getLong(from)));
    RowRange range =
        new RowRange(
            PagePool.take(Math.multiplyExact(rows, width)),
            width,
            SharedLayouts.intern(columns),
            0,
            rows);
    for (int word = 0; word < width; word++) {
      words[word].read(from, range, word);
    }
    from.position(from.position() + VaryingBits.SLACK);
    return new RowPage(List.copyOf(types), range, index);
  }

  private static PackedColumn getColumn(ByteBuffer from, DataType type) {
    return switch (FORMS.get(getInt(from))) {
      case WHOLES -> getWholes(from);
      case DOUBLES -> new PackedDoubles(getWholes(from));
      case NUMERICS -> new PackedNumerics(getWholes(from), getWholes(from), getWholes(from));
      case CODED_TEXT -> {
        PackedWholes codes = getWholes(from);
        int[] offsets = getAscending(from);
        int count = offsets.length - 1;
        byte[] bytes = getBytes(from, offsets[count]);
        yield new CodedText(codes, TextEntryBuffer.dictionary(bytes, offsets, count));
      }
      case INLINE_TEXT -> {
        PackedWholes lengths = getWholes(from);
        BitField[] chunks = new BitField[getInt(from)];
        Arrays.setAll(chunks, _ -> getField(from));
        yield new InlineText(lengths, List.of(chunks));
      }
      case HEAP ->
          new HeapColumn(
              new BlockCodec(List.of(type)).decode(getBytes(from, getInt(from))).column(0));
    };
  }

  private static PackedWholes getWholes(ByteBuffer from) {
    return new PackedWholes(
        getField(from), getField(from), getLong(from), getLong(from), getLong(from));
  }

  private static BitField getField(ByteBuffer from) {
    int bits = getInt(from);
    int position = bits == 0 ? 0 : getInt(from);
    return new BitField(position / Long.SIZE, position % Long.SIZE, bits);
  }

  private static int[] getAscending(ByteBuffer from) {
    int[] offsets = new int[getInt(from) + 1];
    for (int i = 1; i < offsets.length; i++) {
      offsets[i] = offsets[i - 1] + getInt(from);
    }
    return offsets;
  }

  private static byte[] getBytes(ByteBuffer from, int count) {
    byte[] bytes = new byte[count];
    from.get(bytes);
    return bytes;
  }

  private static int getInt(ByteBuffer from) {
    return Math.toIntExact(getLong(from));
  }

  private static long getLong(ByteBuffer from) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = from.get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
