package io.stowage.cli.backup;

import io.stowage.catalog.access.GrantedLocation;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PendingObject;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The backups under one URL. They share the folder {@code files}, and each is one image of the
 * catalog in {@code catalogs}, which appears only when all its files are there.
 */
public final class BackupFolder {
  private static final Pattern FILE_NAME =
      Pattern.compile("[-\\d]+-\\p{XDigit}{8}(\\." + BackupNames.PATTERN + ")?");
  private static final String SWEEP = "swept-";
  private static final int CHUNK_BYTES = 1 << 20;

  private static final Map<String, String> VARIABLES =
      Map.of(
          Location.ACCESS_KEY_ID,
          "AWS_ACCESS_KEY_ID",
          Location.SECRET_ACCESS_KEY,
          "AWS_SECRET_ACCESS_KEY",
          Location.SESSION_TOKEN,
          "AWS_SESSION_TOKEN",
          Location.REGION,
          "AWS_REGION",
          Location.ENDPOINT,
          "AWS_ENDPOINT_URL");

  private final Location location;
  private final ObjectStore objects;

  private BackupFolder(Location location) {
    this.location = location;
    objects = ObjectStore.of(location);
  }

  /** Takes credentials from the location that the URL lies under, or else from the environment. */
  public static BackupFolder at(String written, Catalog catalog, Map<String, String> environment) {
    String url =
        ExternalUrls.canonical(
            written.contains(":/")
                ? written
                : Path.of(written).toAbsolutePath().normalize().toString());
    Map<String, String> options =
        locations(catalog)
            .map(GrantedLocation::location)
            .filter(each -> each.contains(url))
            .max(Comparator.comparingInt(each -> each.url().length()))
            .map(each -> each.withoutCatalog().options())
            .orElseGet(() -> ExternalUrls.isS3(url) ? fromEnvironment(url, environment) : Map.of());
    return new BackupFolder(new Location("backup", url, options));
  }

  private static Map<String, String> fromEnvironment(String url, Map<String, String> environment) {
    Map<String, String> options = new TreeMap<>();
    VARIABLES.forEach(
        (option, variable) -> options.compute(option, (_, _) -> environment.get(variable)));
    if (!options.containsKey(Location.ACCESS_KEY_ID)
        || !options.containsKey(Location.SECRET_ACCESS_KEY)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "there are no credentials for %s; CREATE LOCATION for it, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
              .formatted(url));
    }
    return options;
  }

  static Stream<GrantedLocation> locations(Catalog catalog) {
    return catalog.call(new CatalogQuery.ListLocations(UserIdentity.ADMIN)).stream()
        .map(UsableLocation::granted);
  }

  Location location() {
    return location;
  }

  /**
   * A backup has everybody's rows, and whoever can change it decides what a restore brings back.
   */
  void closeToOthers(Catalog catalog) throws IOException {
    Optional<Location> shared =
        locations(catalog)
            .filter(each -> !each.readers().isEmpty() || !each.writers().isEmpty())
            .map(GrantedLocation::location)
            .filter(each -> !each.url().startsWith(Location.POSTGRES_SCHEME))
            .filter(each -> overlap(withoutLinks(each), withoutLinks(location)))
            .findFirst();
    if (shared.isPresent()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "users have been granted %s, and so could read or change a backup at %s; choose a place outside it"
              .formatted(shared.get(), location.url()));
    }
    if (!ExternalUrls.isS3(location.url())) {
      for (String folder : List.of(urlOf(""), filePrefix())) {
        OwnerOnlyFiles.folder(Path.of(ExternalUrls.withoutScheme(folder)));
      }
    }
  }

  private static boolean overlap(Location one, Location other) {
    return one.contains(other.url()) || other.contains(one.url());
  }

  private static Location withoutLinks(Location location) {
    if (ExternalUrls.isS3(location.url())) {
      return location;
    }
    try {
      String real = new File(ExternalUrls.withoutScheme(location.url())).getCanonicalPath();
      return new Location(location.name(), ExternalUrls.canonical(real), Map.of());
    } catch (IOException e) {
      throw new StowageException(
          SqlState.IO_ERROR, "cannot resolve %s: %s".formatted(location.url(), e.getMessage()), e);
    }
  }

  /** The names of its backups, oldest first. */
  public List<String> names() {
    return list(urlOf(""), BackupNames.PATTERN).keySet().stream()
        .map(ExternalUrls::nameOf)
        .sorted()
        .toList();
  }

  /** The last point after which files were deleted: a backup's name, or that of a sweep. */
  Optional<String> generationAfter(List<String> backups) {
    Stream<String> sweeps =
        list(urlOf(SWEEP), BackupNames.PATTERN).keySet().stream()
            .map(url -> url.substring(urlOf(SWEEP).length()));
    return Stream.concat(backups.stream(), sweeps).max(Comparator.naturalOrder());
  }

  /** Gives later copies new names, as a backup does, by an empty file that fits a full folder. */
  void addSweep(String name) {
    String url = urlOf(SWEEP + name);
    objects.publishUnderOwnName(url, objects.prepare(url, new byte[0]));
    objects.sync(url);
  }

  BackupFileListing files() {
    return new BackupFileListing(filePrefix(), new TreeMap<>(list(filePrefix(), FILE_NAME)));
  }

  void add(Path image, String name) throws IOException {
    try (InputStream in = Files.newInputStream(image);
        PendingObject target = objects.create(urlOf(name))) {
      for (byte[] chunk = in.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = in.readNBytes(CHUNK_BYTES)) {
        target.write(ByteBuffer.wrap(chunk));
      }
      objects.publishUnderOwnName(urlOf(name), target.finish());
      objects.sync(urlOf(name));
    }
  }

  BackedUpCluster read(String name) throws IOException {
    return readIfWhole(name)
        .orElseThrow(
            () ->
                find(name).isPresent()
                    ? new StowageException(
                        SqlState.DATA_CORRUPTED,
                        "%s is damaged; `stowage restore --list` names the other backups"
                            .formatted(urlOf(name)))
                    : new StowageException(
                        SqlState.UNDEFINED_FILE,
                        "%s has no backup %s; `stowage restore --list` names those that it has"
                            .formatted(location.url(), name)));
  }

  /** Empty if its image is gone, or does not match its checksum. */
  Optional<BackedUpCluster> readIfWhole(String name) throws IOException {
    Optional<StoredObject> object = find(name);
    if (object.isEmpty()) {
      return Optional.empty();
    }
    try (ScratchFile copy = ScratchFile.create();
        ObjectReader reader = objects.open(object.get());
        InputStream in = reader.stream(0, object.get().size())) {
      Files.copy(in, copy.path());
      return CatalogImageFile.isWhole(copy.path())
          ? Optional.of(new BackedUpCluster(CatalogImageFile.read(copy.path())))
          : Optional.empty();
    }
  }

  private Optional<StoredObject> find(String name) {
    return Optional.of(name)
        .filter(BackupNames.PATTERN.asMatchPredicate())
        .flatMap(_ -> objects.find(urlOf(name)));
  }

  /** It must be gone for good before its files go. */
  void remove(String name) {
    objects.delete(urlOf(name));
    objects.sync(urlOf(name));
  }

  void deleteFile(String url) {
    objects.delete(url);
  }

  private String filePrefix() {
    return location.url() + "/files/";
  }

  private String urlOf(String name) {
    return location.url() + "/catalogs/" + name;
  }

  private Map<String, Long> list(String prefix, Pattern names) {
    Map<String, Long> sizes = new ConcurrentHashMap<>();
    objects.list(prefix, object -> sizes.put(object.url(), object.size()));
    sizes
        .keySet()
        .removeIf(
            url ->
                !url.startsWith(prefix)
                    || !names.matcher(url.substring(prefix.length())).matches());
    return sizes;
  }
}
