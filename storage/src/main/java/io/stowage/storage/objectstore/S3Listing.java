package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Lists the files of a bucket. A request gives 1,000, and the next needs its answer. So a longer
 * listing is divided by its subfolders, and the parts are listed side by side: ten years of {@code
 * day=2024-01-31/} become the 120 prefixes from {@code day=2015-01-} on.
 */
final class S3Listing implements FolderBrowser {
  private static final int PAGE = 1000;
  private static final int ENOUGH_PARTS = 16;
  private static final int MOST_PARTS = 256;

  private final S3Bucket bucket;

  S3Listing(S3Bucket bucket) {
    this.bucket = bucket;
  }

  /** Reports files from several threads, but one at a time. */
  void list(List<String> prefixes, Consumer<StoredObject> found) {
    ReentrantLock lock = new ReentrantLock();
    listAll(
        prefixes,
        prefixes.size(),
        files -> {
          lock.lock();
          try {
            files.forEach(found);
          } finally {
            lock.unlock();
          }
        });
  }

  private void listAll(List<String> prefixes, int parts, Consumer<List<StoredObject>> found) {
    ConcurrentFileActions.forEach(
        prefixes,
        prefix -> {
          ListObjectsV2Response first = page(prefix, _ -> {});
          if (hasMore(first) && parts < ENOUGH_PARTS) {
            divide(prefix, parts, found);
          } else {
            pagesFrom(first, prefix, null).forEach(page -> found.accept(filesIn(page)));
          }
        });
  }

  private void divide(String prefix, int parts, Consumer<List<StoredObject>> found) {
    List<String> folders = new ArrayList<>();
    level(prefix)
        .forEach(
            page -> {
              found.accept(filesIn(page));
              folders.addAll(foldersIn(page));
            });
    List<String> starts = startsOf(folders);
    // Dividing the one start of many folders would only give that start again.
    boolean isIndivisible = starts.size() == 1 && folders.size() > 1;
    listAll(
        starts,
        isIndivisible ? ENOUGH_PARTS : parts * starts.size(),
        files ->
            found.accept(
                files.stream()
                    .filter(file -> file.url().indexOf('/', prefix.length()) >= 0)
                    .toList()));
  }

  /** Cuts names to the greatest length that leaves few enough distinct ones. */
  private static List<String> startsOf(List<String> folders) {
    List<String> starts = folders;
    while (starts.size() > MOST_PARTS) {
      int longest = starts.stream().mapToInt(String::length).max().orElseThrow();
      starts =
          starts.stream()
              .map(
                  it ->
                      it.length() < longest
                          ? it
                          : it.substring(0, it.offsetByCodePoints(longest, -1)))
              .distinct()
              .toList();
    }
    // A character may take two places, so one start may have become a prefix of others.
    List<String> all = starts;
    return all.stream().filter(it -> all.stream().filter(it::startsWith).count() == 1).toList();
  }

  /** A page may be empty although more follow. */
  boolean hasAny(String prefix) {
    return pagesFrom(page(prefix, it -> it.maxKeys(1)), prefix, null)
        .anyMatch(page -> !page.contents().isEmpty());
  }

  List<String> firstFilesIn(String folder) {
    return level(folder)
        .filter(page -> !filesIn(page).isEmpty() || !page.commonPrefixes().isEmpty())
        .findFirst()
        .map(page -> filesIn(page).stream().map(StoredObject::url).toList())
        .orElse(List.of());
  }

  @Override
  public FirstFiles firstFiles(String folder) {
    ListObjectsV2Response page = page(folder, _ -> {});
    return new FirstFiles(filesIn(page), hasMore(page));
  }

  @Override
  public Optional<List<String>> children(String folder, Predicate<StoredObject> expected) {
    List<String> urls = new ArrayList<>();
    boolean asExpected =
        level(folder)
            .allMatch(
                page -> {
                  List<StoredObject> entries = new ArrayList<>(filesIn(page));
                  foldersIn(page).forEach(url -> entries.add(new StoredObject(url, 0, "")));
                  entries.forEach(entry -> urls.add(entry.url()));
                  return entries.stream().allMatch(expected);
                });
    return asExpected ? Optional.of(urls) : Optional.empty();
  }

  private Stream<ListObjectsV2Response> level(String prefix) {
    return pagesFrom(page(prefix, it -> it.delimiter("/")), prefix, "/");
  }

  private Stream<ListObjectsV2Response> pagesFrom(
      ListObjectsV2Response first, String prefix, @Nullable String delimiter) {
    return Stream.iterate(
            Optional.of(first),
            Optional::isPresent,
            last ->
                last.filter(this::hasMore)
                    .map(
                        before ->
                            page(
                                prefix,
                                it ->
                                    it.delimiter(delimiter)
                                        .continuationToken(before.nextContinuationToken()))))
        .map(Optional::orElseThrow);
  }

  private boolean hasMore(ListObjectsV2Response page) {
    boolean hasToken =
        page.nextContinuationToken() != null && !page.nextContinuationToken().isEmpty();
    if (!hasToken && Objects.equals(page.isTruncated(), true)) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "the store of %s gave a part of a listing, and no token to ask for the rest"
              .formatted(bucket.location()));
    }
    return hasToken;
  }

  /** XML cannot hold every character of a key, so the keys are asked for as in a URL. */
  private ListObjectsV2Response page(
      String prefix, Consumer<ListObjectsV2Request.Builder> options) {
    return bucket.read(
        "list",
        prefix,
        key ->
            bucket
                .client()
                .listObjectsV2(
                    it ->
                        options.accept(
                            it.bucket(bucket.name())
                                .prefix(key)
                                .maxKeys(PAGE)
                                .encodingType(EncodingType.URL))));
  }

  private List<StoredObject> filesIn(ListObjectsV2Response page) {
    return page.contents().stream()
        .filter(each -> !each.key().endsWith("/"))
        .map(
            each ->
                new StoredObject(bucket.urlOf(each.key()), each.size(), S3Bucket.bare(each.eTag())))
        .toList();
  }

  private List<String> foldersIn(ListObjectsV2Response page) {
    return page.commonPrefixes().stream().map(each -> bucket.urlOf(each.prefix())).toList();
  }
}
