package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.objectstore.ObjectReader;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The formats that can be imported. Nearly any bytes parse as CSV, so other formats are recognized
 * by their first bytes and refused.
 */
public enum ImportFileFormat {
  PARQUET,
  CSV;

  private static final int HEAD_BYTES = 4096;
  private static final String CONVERT = "convert it to Parquet or CSV";
  private static final String UNPACK = "decompress it first";

  /** Optionally a byte order mark, and then white space. */
  private static final String LEAD = "(?:\\xEF\\xBB\\xBF)?\\s*+";

  /** Values such as {@code [2027-01-05]} are none, nor is {@code []} before a delimiter. */
  private static final String JSON =
      "(?:\\{\\s*+\"|\\[\\s*+(?:[\"{\\[]|%1$s,)|(?:\\{\\s*+}|\\[\\s*+(?:%1$s)?])(?![,;|\\t]))"
          .formatted("-?[\\d.]++(?:[eE][-+]?\\d++)?\\s*+");

  /** Comments or a fence of Markdown, and then an object on a line of its own. */
  private static final String JSON_BELOW_REMARKS =
      "(?:(?:#|//|```)[^\\n]*+\\s++)++\\{\\s*+\"[^\\n]*}\\h*+(?:[\\r\\n]|\\z)";

  /** Its magic is also a plausible value, so the binary data that follows must be seen too. */
  private static final Pattern PARQUET_START =
      Pattern.compile("(?s)PAR1.*[\\x00-\\x08\\x0E-\\x1A]");

  private static final List<Unsupported> UNSUPPORTED =
      List.of(
          new Unsupported("JSON", LEAD + JSON, "use read_json"),
          new Unsupported("JSON", LEAD + JSON_BELOW_REMARKS, "use read_json"),
          new Unsupported("XML or HTML", LEAD + "<(?i:\\?xml|!doctype|html)", CONVERT),
          new Unsupported("Parquet", PARQUET_START.pattern(), "use read_parquet"),
          new Unsupported("ORC", "ORC.*\\x00", CONVERT),
          new Unsupported("Avro", "Obj\\x01", CONVERT),
          new Unsupported("a ZIP archive or a spreadsheet", "PK\\x03\\x04", CONVERT),
          new Unsupported("compressed with gzip", "\\x1F\\x8B", UNPACK),
          new Unsupported("compressed with zstd", "\\x28\\xB5\\x2F\\xFD", UNPACK),
          new Unsupported("compressed with bzip2", "BZh\\d1AY&SY", UNPACK),
          new Unsupported(
              "UTF-16 text",
              "\\xFF\\xFE|\\xFE\\xFF",
              "name its encoding with encoding => 'UTF-16'"),
          new Unsupported(
              "binary",
              "[^\\r\\n]*\\x00|(?:[^\\x00]*+\\x00){16}",
              CONVERT
                  + ", or, if it is text with NUL bytes, take those out or name its encoding, as in encoding => 'UTF-16LE'"));

  private record Unsupported(String kind, Pattern start, String advice) {
    Unsupported(String kind, String start, String advice) {
      this(kind, Pattern.compile(start, Pattern.DOTALL), advice);
    }
  }

  /** The format of a file of this machine, if it is either. */
  public static ImportFileFormat of(StoredObject file) {
    try (ObjectReader object = LocalFiles.STORE.open(file)) {
      String head = new String(object.read(0, (int) Math.min(file.size(), HEAD_BYTES)), ISO_8859_1);
      return file.url().endsWith(".parquet") || PARQUET_START.matcher(head).lookingAt()
          ? PARQUET
          : CSV;
    }
  }

  /** Throws if the start of a file, with one character for each byte, shows another format. */
  static void requireCsv(String file, String head) {
    for (Unsupported format : UNSUPPORTED) {
      if (format.start().matcher(head).region(0, Math.min(head.length(), HEAD_BYTES)).lookingAt()) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s is %s, which cannot be read as CSV; %s"
                .formatted(file, format.kind(), format.advice()));
      }
    }
  }
}
