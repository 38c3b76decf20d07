package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.util.ArrayList;
import java.util.List;

/**
 * The choices that a file's writer made by its memory and its worker's load. With the same rows and
 * the same recipe, another worker writes the same bytes.
 */
public record FileRecipe(List<RowGroup> groups) {
  /** The recipe of a file that involves no choice, such as a deletion vector. */
  public static final FileRecipe NONE = new FileRecipe(List.of());

  /** The size of one row group, and the effort that went into its pages. */
  public record RowGroup(int rows, CodingLevel level) {}

  /** A form for sending, which is never stored. */
  public byte[] toBytes() {
    ByteSink out = new ByteSink();
    for (RowGroup group : groups) {
      out.putVarint(group.rows());
      out.putByte(CodingLevel.ALL.indexOf(group.level()));
    }
    return out.toArray();
  }

  public static FileRecipe fromBytes(byte[] bytes) {
    List<RowGroup> groups = new ArrayList<>();
    for (ByteSource in = new ByteSource(bytes, 0); in.position() < bytes.length; ) {
      groups.add(new RowGroup(in.takeCount(), CodingLevel.ALL.get(in.takeByte())));
    }
    return new FileRecipe(List.copyOf(groups));
  }
}
