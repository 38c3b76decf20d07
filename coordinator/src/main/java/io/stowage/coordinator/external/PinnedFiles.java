package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.external.FolderMarkers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The files that one attempt has listed in a store. Whether a file exists, and in which version, is
 * settled by the first listing that covers it, so URLs that overlap agree.
 */
final class PinnedFiles {
  /** The files that the listing of a folder or glob finds, if they exist. */
  record Scope(String prefix, Predicate<StoredObject> test) {
    boolean covers(StoredObject file) {
      return file.url().startsWith(prefix) && test.test(file);
    }
  }

  private static final int MOST_NOTES = 20;

  private final Set<String> passedOver = new TreeSet<>();
  private final Map<String, List<StoredObject>> listings = new HashMap<>();
  private final SortedMap<String, StoredObject> files = new TreeMap<>();
  private final List<Scope> scopes = new ArrayList<>();

  private final Set<String> hidden;
  private final boolean isRead;
  private final boolean isWatched;

  /** {@code hidden} are the URLs of files that count as missing. */
  PinnedFiles(Set<String> hidden, boolean isRead) {
    this(hidden, isRead, false);
  }

  private PinnedFiles(Set<String> hidden, boolean isRead, boolean isWatched) {
    this.isWatched = isWatched;
    this.hidden = hidden;
    this.isRead = isRead;
  }

  PinnedFiles() {
    this(Set.of(), true);
  }

  /** For files that may be copies of each other, since they are only listed. */
  static PinnedFiles neverRead() {
    return new PinnedFiles(Set.of(), false, true);
  }

  /** For the files of a ledger. */
  static PinnedFiles watched() {
    return new PinnedFiles(Set.of(), true, true);
  }

  /** Whether files are expected to come and go, and a later listing finds what this one misses. */
  boolean isWatched() {
    return isWatched;
  }

  boolean isRead() {
    return isRead;
  }

  boolean shows(StoredObject file) {
    return !hidden.contains(file.url());
  }

  /** For files that look like data, but were left out for their names. */
  void notePassedOver(List<String> urls) {
    passedOver.addAll(urls);
  }

  Stream<String> notes() {
    return passedOver.stream()
        .limit(MOST_NOTES)
        .map("%s is passed over, since its name begins with _; name it to read it."::formatted);
  }

  boolean has(String url) {
    return listings.containsKey(url);
  }

  /** The files of a URL that has been added, in the order of their names. */
  List<StoredObject> get(String url) {
    return Objects.requireNonNull(listings.get(url));
  }

  /** Pins what a listing has found. The URL of a single file has no scope. */
  void add(String url, Optional<Scope> scope, Collection<StoredObject> found) {
    listings.put(url, pin(url, scope, found, false));
  }

  /** Pins what a listing of a part of a URL has found, and returns the files that hold for it. */
  List<StoredObject> agree(String url, Optional<Scope> scope, Collection<StoredObject> found) {
    return pin(url, scope, found, true);
  }

  private List<StoredObject> pin(
      String url, Optional<Scope> scope, Collection<StoredObject> found, boolean mayBeEmpty) {
    String prefix = scope.map(Scope::prefix).orElse(url);
    List<Scope> overlapping =
        scopes.stream()
            .filter(other -> prefix.startsWith(other.prefix()) || other.prefix().startsWith(prefix))
            .toList();
    List<StoredObject> unsettled =
        found.stream()
            .filter(file -> !files.containsKey(file.url()))
            .filter(file -> overlapping.stream().noneMatch(other -> other.covers(file)))
            .toList();
    unsettled.forEach(file -> files.put(file.url(), file));
    List<StoredObject> agreed =
        scope
            .map(
                own ->
                    files.tailMap(prefix).values().stream()
                        .takeWhile(file -> file.url().startsWith(prefix))
                        .filter(own::covers))
            .orElseGet(() -> Stream.ofNullable(files.get(url)))
            .toList();
    if (agreed.isEmpty() && !mayBeEmpty) {
      throw new NoFilesException(url);
    }
    // The files of a COPY must all come from one listing, or they may be half of it.
    List<StoredObject> parts =
        Stream.concat(agreed.stream(), found.stream()).filter(PinnedFiles::isPart).toList();
    if (!partsIn(agreed).equals(partsIn(found))
        && overlapping.stream().noneMatch(other -> parts.stream().allMatch(other::covers))) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a COPY changed %s while it was listed; wait until the COPYs there have finished"
              .formatted(url));
    }
    scope.ifPresent(scopes::add);
    return agreed;
  }

  private static List<String> partsIn(Collection<StoredObject> listing) {
    return listing.stream().filter(PinnedFiles::isPart).map(StoredObject::url).toList();
  }

  private static boolean isPart(StoredObject file) {
    return FolderMarkers.isPartOfCopy(ExternalUrls.nameOf(file.url()));
  }
}
