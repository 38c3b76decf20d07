package io.stowage.model.external;

/**
 * One version of an external file. Reading it fails once the file has another size or version.
 *
 * @param version its ETag or its time of modification; empty if only the size is to be checked
 */
public record StoredObject(String url, long size, String version) {
  /** A text that changes whenever the file does. */
  public String sizeAndVersion() {
    return size + " " + version;
  }
}
