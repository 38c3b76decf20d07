package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.StoredObject;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The lines of EXPLAIN from which a night learns whether the files of a job have changed. */
record NightFileNotes(boolean listsFiles) {
  String of(List<StoredObject> files) {
    StringBuilder lines = new StringBuilder();
    StringBuilder urls = new StringBuilder(ExternalTable.URL_HASHES);
    Hasher all = Hashing.murmur3_128().newHasher();
    for (StoredObject file : files) {
      long digest =
          Hashing.murmur3_128().hashString(file + lastChangeOf(file.url()), UTF_8).asLong();
      all.putLong(digest);
      urls.append(Integer.toHexString(ExternalTable.hashOf(file.url()))).append(' ');
      if (listsFiles) {
        lines.append(
            "%s%x %s\n"
                .formatted(
                    ExternalTable.LISTED_FILE, digest, URLEncoder.encode(file.url(), UTF_8)));
      }
    }
    return files.isEmpty()
        ? ""
        : lines + ExternalTable.FINGERPRINT + all.hash() + "\n" + urls + "\n";
  }

  /** A program can give a corrected file its former time of modification, but not this one. */
  private static String lastChangeOf(String url) {
    try {
      return ExternalUrls.isS3(url)
          ? ""
          : Files.getAttribute(Path.of(ExternalUrls.withoutScheme(url)), "unix:ctime").toString();
    } catch (IOException | UnsupportedOperationException _) {
      return "";
    }
  }
}
