package io.stowage.cli.transfer;

import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** Decides whether the workers or the client will read or write some files. */
public final class ClusterLocations {
  private ClusterLocations() {}

  /** The canonical URL of a URL, or of a path on this machine. */
  public static String urlOf(String pathOrUrl) {
    return ExternalUrls.literal(
        pathOrUrl.contains("://")
            ? pathOrUrl
            : resolved(Path.of(pathOrUrl).toAbsolutePath()).toString());
  }

  /** The URL of the folder where the names in a path begin, such as the working folder. */
  static String startOf(String pathOrUrl) {
    Path path = pathOf(pathOrUrl);
    while (path != null && path.getNameCount() > 0 && !path.endsWith("..")) {
      path = path.getParent();
    }
    return urlOf(path == null ? "" : path.toString());
  }

  /** After a link, {@code ..} is the folder above the link's target, as for every other program. */
  private static Path resolved(Path absolute) {
    Path parent = absolute.getParent();
    if (parent == null) {
      return absolute;
    }
    Path path = resolved(parent).resolve(absolute.getFileName());
    try {
      return path.endsWith("..") ? path.toRealPath() : path;
    } catch (IOException _) {
      throw new StowageException(SqlState.UNDEFINED_FILE, "there is no folder " + path);
    }
  }

  /** The path on this machine, as it was written unless that was as a URL. */
  public static Path pathOf(String pathOrUrl) {
    return Path.of(
        pathOrUrl.contains("://") ? ExternalUrls.withoutScheme(urlOf(pathOrUrl)) : pathOrUrl);
  }

  /**
   * Whether all URLs lie under one location on which the user has the privilege. Only the workers
   * can reach S3, so such a URL is left to the cluster, which says what right is missing.
   */
  public static boolean areForWorkers(Connection connection, List<String> urls, Privilege privilege)
      throws SQLException {
    if (urls.stream().anyMatch(ExternalUrls::isS3)) {
      return true;
    }
    String right = privilege == Privilege.SELECT ? "can_select" : "can_insert";
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet locations =
            statement.executeQuery("SELECT url FROM system.locations WHERE " + right)) {
      while (locations.next()) {
        String location = locations.getString(1);
        if (urls.stream().allMatch(url -> ExternalUrls.isUnder(url, location))) {
          return true;
        }
      }
      return false;
    }
  }
}
