package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.limit.ListingLimit;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ListingObserver;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the files that a URL names: one file, all files in a folder at any depth, or those that a
 * glob matches. In a glob, {@code *} and {@code ?} match within a name, {@code **} matches any
 * folders, and {@code [0-9]} and {@code {a,b}} are alternatives. A folder that matches is read
 * whole. Hidden files and folders are passed over.
 */
final class ExternalFileLister {

  private static final String ADVICE =
      "read it a part at a time, with a subfolder or a glob whose start is fixed";

  /** More take longer, with a request each, than the largest folder does as a whole. */
  private static final int MOST_FOLDERS_LISTED_APART = 800;

  private static final Pattern SPELLS_UNDERSCORE = Pattern.compile("_|\\{(?:[^}]*,)?_|\\[[\\w-]*_");
  private static final Pattern UNDERSCORED_DATA =
      Pattern.compile("(?is)_.*" + DuplicateFileCheck.DATA_ENDING);

  /** What WinSCP, browsers, Hadoop and others add to a name until its file is whole. */
  private static final Pattern UNFINISHED_UPLOAD =
      Pattern.compile(
          "(?is).*%s(\\.(?:tmp|part|partial|filepart|crdownload|_COPYING_))"
              .formatted(DuplicateFileCheck.DATA_ENDING));

  /** A file, and the listing that found it. */
  private record Listed(ExternalFileLister by, StoredObject file) {}

  private final ObjectStore store;
  private final String url;
  private final NavigableMap<String, StoredObject> found = new TreeMap<>();
  private final ForeignFolderCheck foreignFolders;

  /** If there are any, only these folders of the URL are listed. */
  private final NavigableSet<String> within;

  private final ListingLimit limit;
  private final PinnedFiles pinned;
  private final List<String> passedOver = new ArrayList<>();
  private final ListedLinks links = new ListedLinks();
  private long seen;

  /** Empty if the URL is that of one file. */
  private Optional<PinnedFiles.Scope> scope = Optional.empty();

  private ExternalFileLister(
      ObjectStore store,
      String url,
      List<String> within,
      ForeignFolderCheck foreignFolders,
      ListingLimit limit,
      PinnedFiles pinned) {
    this.pinned = pinned;
    this.foreignFolders = foreignFolders;
    this.within = new TreeSet<>(within);
    this.url = url;
    this.limit = limit;
    this.store = store;
  }

  /** The files of each URL in the order of their names. One that two URLs name is listed twice. */
  static List<StoredObject> list(Location location, List<String> urls, LongSupplier nanos) {
    return list(location, urls, new PinnedFiles(), nanos);
  }

  /** As the other, but the files agree with those that are pinned, and are then pinned too. */
  static List<StoredObject> list(
      Location location, List<String> urls, PinnedFiles pinned, LongSupplier nanos) {
    ObjectStore store = ObjectStore.of(location);
    int globFrom = location.url().length();
    ListingLimit limit = new ListingLimit(nanos, ADVICE);
    List<String> unlisted = urls.stream().distinct().filter(url -> !pinned.has(url)).toList();
    ForeignFolderCheck foreign = EnclosingFolders.lookAbove(store, unlisted, globFrom);
    List<Listed> listed =
        FolderMarkers.listWhole(
            () -> listOnce(store, unlisted, globFrom, foreign, limit, pinned),
            each -> each.file().url(),
            folders -> EnclosingFolders.requireComplete(store, folders));
    EnclosingFolders.requireNoLogAbove(store, urls, globFrom);
    listed.stream()
        .map(Listed::by)
        .distinct()
        .forEach(
            each -> {
              EnclosingFolders.requirePlainTargets(
                  store, each.links.targetsOf(each.found.keySet()), globFrom);
              pinned.add(each.url, each.scope, each.found.values());
              pinned.notePassedOver(each.passedOver);
            });
    List<StoredObject> files = new ArrayList<>();
    for (String url : urls) {
      files.addAll(pinned.get(url));
      limit.check(url, 0, files.size());
    }
    return files;
  }

  /** As {@link #list}, but a URL without files is no error. */
  static List<StoredObject> listIfAny(
      Location location, String url, PinnedFiles pinned, LongSupplier nanos) {
    try {
      return CancellableIo.call(() -> list(location, List.of(url), pinned, nanos));
    } catch (NoFilesException _) {
      return List.of();
    }
  }

  /**
   * The files in some subfolders of a URL, which may be none. They are pinned as by {@link #list}.
   */
  static List<StoredObject> listWithin(
      Location location, String url, List<String> folders, PinnedFiles pinned, LongSupplier nanos) {
    ObjectStore store = ObjectStore.of(location);
    ListingLimit limit = new ListingLimit(nanos, ADVICE);
    ForeignFolderCheck foreign =
        EnclosingFolders.lookAbove(store, List.of(url + "/"), location.url().length());
    List<ExternalFileLister> tries = new ArrayList<>();
    List<StoredObject> files =
        FolderMarkers.listWhole(
            () -> {
              tries.add(new ExternalFileLister(store, url, folders, foreign, limit, pinned));
              tries.getLast().list(url.length());
              return List.copyOf(tries.getLast().found.values());
            },
            StoredObject::url,
            written -> EnclosingFolders.requireComplete(store, written));
    EnclosingFolders.requireNoLogAbove(store, List.of(url), location.url().length());
    return pinned.agree(url, tries.getLast().scope, files);
  }

  private static List<Listed> listOnce(
      ObjectStore store,
      List<String> urls,
      int globFrom,
      ForeignFolderCheck foreign,
      ListingLimit limit,
      PinnedFiles pinned) {
    List<Listed> files = new ArrayList<>();
    for (String url : urls) {
      ExternalFileLister lister =
          new ExternalFileLister(store, url, List.of(), foreign, limit, pinned);
      lister.list(globFrom);
      if (lister.found.isEmpty()) {
        throw new NoFilesException(url);
      }
      lister.found.values().forEach(file -> files.add(new Listed(lister, file)));
      limit.check(url, files.size(), files.size());
    }
    return files;
  }

  /** No character before {@code globFrom} is a wildcard, so a glob stays within its location. */
  private void list(int globFrom) {
    Matcher wildcard = FileGlob.WILDCARD.matcher(url);
    boolean isGlob = wildcard.find(EnclosingFolders.endOfLiteralFolders(store, url, globFrom));
    store.findFile(url).filter(pinned::shows).ifPresent(file -> found.put(url, file));
    if (found.isEmpty()) {
      String folder =
          isGlob ? url.substring(0, url.lastIndexOf('/', wildcard.start()) + 1) : url + "/";
      String prefix = isGlob ? url.substring(0, wildcard.start()) : folder;
      listMatches(
          folder, prefix, new FileGlob(isGlob ? url.substring(folder.length()) : "**"), isGlob);
      if (!found.isEmpty()) {
        String start = ExternalUrls.folderOf(folder);
        links.startAt(start, store.realUrlOf(start));
      }
    } else {
      links.startAt(url, store.realUrlOf(url));
    }
    foreignFolders.requireNoneOf(found.navigableKeySet());
    if (pinned.isRead()) {
      links.removeRepeatsFrom(found.keySet());
      DuplicateFileCheck.requireNone(store, found);
      if (scope.isPresent()) {
        found.keySet().removeIf(this::isUploadToWaitFor);
      }
    }
  }

  private void listMatches(String folder, String prefix, FileGlob glob, boolean isGlob) {
    Pattern names = glob.pattern();
    List<StoredObject> hidden = new ArrayList<>();
    store.list(
        within.isEmpty() || within.size() > MOST_FOLDERS_LISTED_APART
            ? List.of(prefix)
            : List.copyOf(within),
        file -> {
          limit.check(url, ++seen, found.size());
          String path = file.url().substring(folder.length());
          glob.learnFrom(path);
          foreignFolders.see(file.url());
          if (isPassedOver(path, isGlob)) {
            if (isGlob) {
              requireNotNamed(path, url.substring(folder.length()));
            }
            if (UNDERSCORED_DATA.matcher(ExternalUrls.nameOf(path)).matches()
                && matches(names, path, file)) {
              passedOver.add(file.url());
            }
            markerIn(path)
                .ifPresent(marker -> hidden.add(new StoredObject(folder + marker, 0, "")));
          } else if (matches(names, path, file)) {
            found.put(file.url(), file);
          }
        },
        new Observer(folder, names, isGlob));
    if (!glob.pattern().pattern().equals(names.pattern())) {
      // A name has turned out to be literal.
      found.clear();
      passedOver.clear();
      seen = 0;
      listMatches(folder, prefix, glob, isGlob);
      return;
    }
    scope =
        Optional.of(
            new PinnedFiles.Scope(
                prefix,
                file -> {
                  String path = file.url().substring(folder.length());
                  return matches(names, path, file)
                      && !isPassedOver(path, isGlob)
                      && !links.isLeftOut(file.url());
                }));
    if (!prefix.equals(folder)) {
      store.find(folder + FolderMarkers.INCOMPLETE).ifPresent(hidden::add);
    }
    hidden.stream().map(StoredObject::url).distinct().forEach(this::requireNoFilesBeside);
  }

  private final class Observer implements ListingObserver {
    private final String folder;
    private final Pattern names;
    private final boolean isGlob;

    Observer(String folder, Pattern names, boolean isGlob) {
      this.folder = folder;
      this.names = names;
      this.isGlob = isGlob;
    }

    @Override
    public void followed(String link, String realUrl) {
      links.follow(link, realUrl);
    }

    @Override
    public void unfollowed(String link) {
      links.leaveOut(link);
    }

    @Override
    public void unnamed(String garbled, boolean isFolder) {
      String path = garbled.substring(folder.length());
      boolean mayMatchBelow =
          isFolder && isGlob && url.substring(folder.length()).matches("(?s).*(/|\\*\\*).*");
      if (!isPassedOver(path, isGlob) && (mayMatchBelow || names.matcher(path).matches())) {
        throw new StowageException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "the name of %s is not in UTF-8, or the nodes' locale is not; rename it"
                .formatted(garbled));
      }
    }

    @Override
    public boolean allowsRemovals() {
      return pinned.isWatched();
    }
  }

  /** Only a folder that is watched can do without such a file, which it gets once it is whole. */
  private boolean isUploadToWaitFor(String file) {
    Matcher upload = UNFINISHED_UPLOAD.matcher(file);
    if (!upload.matches() || url.endsWith(upload.group(1))) {
      return false;
    }
    if (!pinned.isWatched()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has the name of a file that is still being transferred; wait for it, or choose the files with a glob such as *.csv"
              .formatted(file));
    }
    return true;
  }

  /** A glob such as {@code _*.csv} or {@code {early,_late}.csv} asks for the underscore. */
  private boolean isPassedOver(String path, boolean isGlob) {
    String name = ExternalUrls.nameOf(path);
    boolean isAskedFor =
        isGlob
            && name.startsWith("_")
            && name.contains(".")
            && markerIn(path).isEmpty()
            && SPELLS_UNDERSCORE.matcher(ExternalUrls.nameOf(url)).lookingAt();
    return isHidden(isAskedFor ? path.substring(0, path.length() - name.length()) : path);
  }

  /** A listing does not enter hidden folders, so a glob that names one would silently miss it. */
  private static void requireNotNamed(String path, String glob) {
    List<String> named = List.of(glob.split("[/{,}]", -1));
    for (String name : path.split("/", -1)) {
      if (ExternalUrls.isHidden(name) && named.contains(name)) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the glob %s names %s, which is hidden; give that a URL of its own"
                .formatted(glob, name));
      }
    }
  }

  static boolean isHidden(String path) {
    return Stream.of(path.split("/", -1)).anyMatch(ExternalUrls::isHidden);
  }

  private boolean matches(Pattern names, String path, StoredObject file) {
    String nearest = within.floor(file.url());
    return (within.isEmpty() || (nearest != null && file.url().startsWith(nearest)))
        && names.matcher(path).matches()
        && pinned.shows(file)
        && (file.size() > 0 || countsIfEmpty(path));
  }

  /** An empty Parquet file is damaged, and an empty file of a COPY is its whole output. */
  private static boolean countsIfEmpty(String path) {
    return path.endsWith(".parquet") || FolderMarkers.isPartOfCopy(ExternalUrls.nameOf(path));
  }

  /** The start of a path up to a name that keeps its folder from being read, if it has one. */
  private static Optional<String> markerIn(String path) {
    if (ExternalUrls.nameOf(path).equals(FolderMarkers.INCOMPLETE)) {
      return Optional.of(path);
    }
    return FolderMarkers.TABLE_LOGS.keySet().stream()
        .filter(marker -> ("/" + path + "/").contains("/" + marker + "/"))
        .findFirst()
        .map(marker -> path.substring(0, ("/" + path + "/").indexOf("/" + marker + "/")) + marker);
  }

  private void requireNoFilesBeside(String marker) {
    String folder = ExternalUrls.folderOf(marker) + "/";
    if (!found.subMap(folder, folder + Character.MAX_VALUE).isEmpty()) {
      throw EnclosingFolders.refusalFor(marker);
    }
  }
}
