package io.stowage.model.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The URLs of external files and folders. All code works with one canonical form, so that whether a
 * URL lies under a location is a comparison of texts: {@code file:///lake/sales} or {@code
 * s3://bucket/sales}, with no slash at the end and no segment that is empty, {@code .} or {@code
 * ..}. Percent signs are never decoded.
 */
public final class ExternalUrls {
  /** The file that shows that a folder's output is complete. */
  public static final String SUCCESS_MARKER = "_SUCCESS";

  /** The file that is in a folder while a COPY makes its files appear. */
  public static final String INCOMPLETE_MARKER = "_INCOMPLETE";

  private static final String FILE = "file://";
  private static final String S3 = "s3://";
  private static final Pattern FILE_URL = Pattern.compile("(?s)(?:file:(?://)?+)?(/.*)");
  private static final Pattern S3_URL = Pattern.compile("(?s)s3a?://([\\w.-]++)(/.*|)");

  private ExternalUrls() {}

  /** Accepts an absolute path, and the schemes {@code file}, {@code s3} and {@code s3a}. */
  public static String canonical(String url) {
    Matcher s3 = S3_URL.matcher(url);
    if (s3.matches()) {
      return S3 + s3.group(1) + canonicalPath(s3.group(2));
    }
    Matcher file = FILE_URL.matcher(url);
    if (file.matches()) {
      return FILE + canonicalPath(file.group(1));
    }
    // The text is not repeated, since it may have credentials in it.
    throw new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        "a URL must be of the form s3://bucket/path, file:///path or /path");
  }

  /** As {@link #canonical}, but refuses a URL that would then name another object of a bucket. */
  public static String literal(String url) {
    String canonical = canonical(url);
    if (isS3(canonical)
        && !url.substring(url.indexOf("//") + 2).startsWith(withoutScheme(canonical))) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s has two slashes in a row or a folder \".\", which are not supported in S3; did you mean %s?"
              .formatted(url, canonical));
    }
    return canonical;
  }

  private static String canonicalPath(String path) {
    StringBuilder canonical = new StringBuilder();
    for (String segment : path.split("/", -1)) {
      if (segment.equals("..") || segment.indexOf('\0') >= 0) {
        throw new StowageException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: a URL may contain neither \"..\" nor a zero byte");
      }
      if (!segment.isEmpty() && !segment.equals(".")) {
        canonical.append('/').append(segment);
      }
    }
    return canonical.toString();
  }

  public static boolean isS3(String url) {
    return url.startsWith(S3);
  }

  /** Whether a URL is a folder's own, or that of something at any depth in it. */
  public static boolean isUnder(String url, String folder) {
    return url.equals(folder) || url.startsWith(folder + "/");
  }

  /** The absolute path of a file URL, or the bucket and key of an S3 URL. */
  public static String withoutScheme(String url) {
    return url.equals(FILE) ? "/" : url.substring(isS3(url) ? S3.length() : FILE.length());
  }

  /** All but the last segment. */
  public static String folderOf(String url) {
    return url.substring(0, url.lastIndexOf('/'));
  }

  /** The last segment. */
  public static String nameOf(String url) {
    return url.substring(url.lastIndexOf('/') + 1);
  }

  /** Hadoop's convention, which covers {@code _SUCCESS}, {@code _temporary} and checksum files. */
  public static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }
}
