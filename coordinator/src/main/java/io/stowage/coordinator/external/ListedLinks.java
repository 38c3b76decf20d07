package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.storage.external.HivePartitionColumns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The symbolic links that one listing has met, and so where its files really are. With {@code
 * in/latest.csv -> 04.csv}, both names are listed, and only {@code in/04.csv} is read.
 */
final class ListedLinks {
  /** The real URL of the listing's start, and of each link that was followed. */
  private final Map<String, String> targets = new HashMap<>();

  private final Set<String> followed = new HashSet<>();

  private final Set<String> unfollowed = new HashSet<>();
  private final Set<String> repeats = new HashSet<>();

  void startAt(String url, String realUrl) {
    if (!url.equals(realUrl)) {
      targets.put(url, realUrl);
    }
  }

  void follow(String link, String realUrl) {
    targets.put(link, realUrl);
    followed.add(link);
  }

  void leaveOut(String link) {
    unfollowed.add(link);
  }

  /** A link that could not be followed counts itself, and fails the job that opens it. */
  boolean isLeftOut(String url) {
    return !nearest(unfollowed, ExternalUrls.folderOf(url)).isEmpty() || repeats.contains(url);
  }

  /**
   * Removes each URL that reaches by a link a file which is listed under its own name too. It
   * throws where the choice of a name would be arbitrary, since a ledger and the columns of folders
   * depend on it.
   */
  void removeRepeatsFrom(Set<String> files) {
    if (followed.isEmpty()) {
      return;
    }
    for (List<String> names :
        files.stream().collect(Collectors.groupingBy(this::realUrlOf)).values()) {
      List<String> linked = new ArrayList<>(names);
      linked.removeIf(name -> nearest(followed, name).isEmpty());
      if (names.size() > 1
          && (linked.size() == names.size()
              || names.stream().map(HivePartitionColumns::textsOf).distinct().count() > 1)) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "%s and %s are one file, through a symbolic link, so its rows would be read twice; delete the link, or leave it out with a glob"
                .formatted(names.getFirst(), names.getLast()));
      }
      repeats.addAll(names.size() > 1 ? linked : List.of());
    }
    repeats.forEach(files::remove);
  }

  /** The real URLs of those files that have another. */
  SortedSet<String> targetsOf(Collection<String> files) {
    return files.stream()
        .filter(file -> !realUrlOf(file).equals(file))
        .map(this::realUrlOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private String realUrlOf(String url) {
    String link = nearest(targets.keySet(), url);
    return targets.getOrDefault(link, "") + url.substring(link.length());
  }

  /** The URL itself or the innermost folder above it that is among some; else the empty text. */
  private static String nearest(Set<String> among, String url) {
    for (int end = url.length(); end > 0 && !among.isEmpty(); end = url.lastIndexOf('/', end - 1)) {
      if (among.contains(url.substring(0, end))) {
        return url.substring(0, end);
      }
    }
    return "";
  }
}
