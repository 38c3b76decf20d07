package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.sts.model.StsException;

/** The bucket of a location. It turns URLs into keys, and the store's refusals into our errors. */
record S3Bucket(Location location, S3Client client, String name) {
  private static final int MOVED = 301;
  static final int FORBIDDEN = 403;
  static final int NOT_FOUND = 404;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int UNAVAILABLE = 503;

  private static final Duration LONGEST_THROTTLING = Duration.ofMinutes(2);
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 2000;

  static S3Bucket of(Location location) {
    return new S3Bucket(
        location,
        S3Clients.of(location),
        ExternalUrls.withoutScheme(location.url()).split("/", 2)[0]);
  }

  /** As {@link #request}, for one that changes nothing. It waits while the store asks for fewer. */
  <T> T read(String verb, String url, Function<String, T> request) {
    return request(
        verb,
        url,
        key -> {
          long start = System.nanoTime();
          for (long pause = FIRST_PAUSE_MILLIS;
              ;
              pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
            try {
              return request.apply(key);
            } catch (S3Exception e) {
              // The answer to a HEAD has no body that could say SlowDown.
              if (!(e.isThrottlingException() || e.statusCode() == UNAVAILABLE)
                  || System.nanoTime() - start > LONGEST_THROTTLING.toNanos()) {
                throw e;
              }
            }
            RowSizeAndCancellationGuard.checkCancelled();
            pause(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause / 2, pause)));
          }
        });
  }

  static void pause(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw ObjectStoreErrors.interrupted(e);
    }
  }

  /** Makes a request, and returns false if the store answers with one of some statuses. */
  boolean succeeds(String verb, String url, Consumer<String> request, Set<Integer> harmless) {
    return request(
        verb,
        url,
        key -> {
          try {
            request.accept(key);
            return true;
          } catch (S3Exception e) {
            if (!harmless.contains(e.statusCode())) {
              throw e;
            }
            return false;
          }
        });
  }

  /** Makes a request with the key of a URL. The SDK has already retried whatever fails here. */
  <T> T request(String verb, String url, Function<String, T> request) {
    ObjectStoreErrors.requireUnder(location, url);
    String path = ExternalUrls.withoutScheme(url);
    try {
      return request.apply(path.substring(Math.min(path.length(), name.length() + 1)));
    } catch (S3Exception e) {
      throw refusal(verb, url, e);
    } catch (StsException e) {
      throw new StowageException(
          e.statusCode() == FORBIDDEN ? SqlState.INSUFFICIENT_PRIVILEGE : SqlState.IO_ERROR,
          "could not %s %s: the role of %s cannot be assumed, since its token service answered %d"
              .formatted(verb, url, location, e.statusCode()));
    } catch (SdkException | UncheckedIOException e) {
      throw new StowageException(
          Thread.currentThread().isInterrupted() ? SqlState.QUERY_CANCELED : SqlState.IO_ERROR,
          "could not %s %s: the store of %s cannot be reached: %s"
              .formatted(verb, url, location, e.getMessage()));
    }
  }

  /** The store's own message is left out, because it may quote the request's credentials. */
  StowageException refusal(String verb, String url, S3Exception e) {
    String code = e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
    String answer =
        "could not %s %s: the store answered %d%s"
            .formatted(verb, url, e.statusCode(), code == null ? "" : " " + code);
    return switch (e.statusCode()) {
      case NOT_FOUND ->
          new StowageException(SqlState.UNDEFINED_FILE, answer + "; it does not exist");
      case MOVED ->
          new StowageException(
              SqlState.INVALID_PARAMETER_VALUE,
              "%s; its bucket is in %s, so give %s that region"
                  .formatted(
                      answer,
                      e.awsErrorDetails()
                          .sdkHttpResponse()
                          .firstMatchingHeader("x-amz-bucket-region")
                          .orElse("another region"),
                      location));
      case RANGE_NOT_SATISFIABLE -> ObjectStoreErrors.changed(url);
      case FORBIDDEN ->
          new StowageException(
              SqlState.INSUFFICIENT_PRIVILEGE, answer + "; check the credentials of " + location);
      default -> new StowageException(SqlState.IO_ERROR, answer);
    };
  }

  String urlOf(String key) {
    return "s3://" + name + "/" + key;
  }

  /** Stores differ in whether they quote an ETag, and some list files without one. */
  static String bare(@Nullable String tag) {
    return tag == null ? "" : tag.replace("\"", "");
  }

  /**
   * The pending files whose URLs start with a prefix and have no further slash. MinIO answers only
   * for a whole key, or for the whole bucket with the uploads that it remembers. So there, this may
   * miss some unless the prefix is a whole URL.
   */
  List<MultipartUpload> uploadsFrom(String prefix) {
    return request(
        "list",
        prefix,
        key -> {
          List<ListMultipartUploadsResponse> pages = uploadPages(key);
          boolean isMinio =
              pages.getFirst().sdkHttpResponse().matchingHeaders("Server").contains("MinIO");
          if (isMinio && pages.getFirst().uploads().isEmpty()) {
            pages = uploadPages("");
          }
          return pages.stream()
              .flatMap(page -> page.uploads().stream())
              .filter(it -> isIn(key, it))
              .toList();
        });
  }

  /** All the pending files of one URL. */
  List<MultipartUpload> uploadsOf(String url) {
    return request(
        "list",
        url,
        key ->
            uploadPages(key).stream()
                .flatMap(page -> page.uploads().stream())
                .filter(it -> it.key().equals(key))
                .toList());
  }

  private List<ListMultipartUploadsResponse> uploadPages(String key) {
    return client.listMultipartUploadsPaginator(it -> it.bucket(name).prefix(key)).stream()
        .toList();
  }

  private static boolean isIn(String prefix, MultipartUpload upload) {
    return upload.key().startsWith(prefix) && upload.key().indexOf('/', prefix.length()) < 0;
  }

  void abort(MultipartUpload upload) {
    abort(urlOf(upload.key()), upload.uploadId());
  }

  void abort(String url, String uploadId) {
    var _ = abortIfFound(url, uploadId);
  }

  boolean abortIfFound(String url, String uploadId) {
    return succeeds(
        "discard",
        url,
        key -> client.abortMultipartUpload(it -> it.bucket(name).key(key).uploadId(uploadId)),
        Set.of(NOT_FOUND));
  }
}
