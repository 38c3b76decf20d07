package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Response;

/**
 * Deletes a file of a fixed name, so that a request which arrives late spares the next file of that
 * name. Only the store can refuse such a request, and it has two ways to.
 *
 * <p>Amazon's S3 honours {@code If-Match}. MinIO ignores it, but refuses a request whose signature
 * has expired. There, preparing a deletion leaves a notice, which is a pending file beside the one
 * to delete. The request is signed for a few seconds from the notice's time, by the store's own
 * clock. Whoever takes over and finds a notice waits that long.
 */
final class S3FencedDeletion {
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;
  private static final String WRONG_TAG = "0".repeat(32);
  private static final Duration LIFETIME = Duration.ofSeconds(4);

  /** For a request that the store is carrying out, and for its servers' clocks to differ. */
  private static final Duration SLACK = Duration.ofSeconds(4);

  private enum Fence {
    CONDITION,
    EXPIRY
  }

  private static final Map<Location, Fence> FENCES = new ConcurrentHashMap<>();

  private final S3Bucket bucket;
  private final ObjectStore store;

  S3FencedDeletion(S3Bucket bucket, ObjectStore store) {
    this.bucket = bucket;
    this.store = store;
  }

  void requireFence(String folder) {
    var _ = fenceOf(folder);
  }

  Runnable prepare(StoredObject file) {
    if (fenceOf(ExternalUrls.folderOf(file.url())) == Fence.CONDITION) {
      return () -> deleteIfTagged(file.url(), file.version(), S3Bucket.NOT_FOUND);
    }
    String noticeUrl = noticeOf(file.url());
    var notice =
        bucket.request(
            "write",
            noticeUrl,
            key -> bucket.client().createMultipartUpload(it -> it.bucket(bucket.name()).key(key)));
    return () -> {
      boolean expired =
          store.find(file.url()).equals(Optional.of(file))
              && !deleteUnlessExpired(file.url(), timeOf(notice));
      bucket.abort(noticeUrl, notice.uploadId());
      if (expired) {
        throw new StowageException(
            SqlState.SERIALIZATION_FAILURE,
            "could not delete %s: the store refused, perhaps because the request took over %d s"
                .formatted(file.url(), LIFETIME.toSeconds()));
      }
    };
  }

  /** Returns when no deletion of this URL that has been prepared so far can do harm. */
  void outlastPrepared(String url) {
    if (FENCES.get(bucket.location()) == Fence.CONDITION) {
      return;
    }
    List<MultipartUpload> notices = bucket.uploadsOf(noticeOf(url));
    if (!notices.isEmpty()) {
      S3Bucket.pause(LIFETIME.plus(SLACK));
      notices.forEach(bucket::abort);
    }
  }

  private static String noticeOf(String url) {
    return ExternalUrls.folderOf(url) + "/.deleting-" + ExternalUrls.nameOf(url);
  }

  private Fence fenceOf(String folder) {
    Fence fence = FENCES.get(bucket.location());
    if (fence == null) {
      fence = tryFences(folder);
      FENCES.put(bucket.location(), fence);
    }
    return fence;
  }

  /** Only trying shows it, since a store that does not know a header may ignore it. */
  private Fence tryFences(String folder) {
    String url = folder + "/.probe-" + UUID.randomUUID();
    try {
      var _ = writeProbe(url);
      deleteIfTagged(url, WRONG_TAG, NOT_IMPLEMENTED);
      Optional<StoredObject> spared = store.find(url);
      spared.ifPresent(file -> deleteIfTagged(url, file.version(), NOT_IMPLEMENTED));
      if (spared.isPresent() && store.find(url).isEmpty()) {
        return Fence.CONDITION;
      }
      Instant now = timeOf(writeProbe(url));
      if (!deleteUnlessExpired(url, now.minus(LIFETIME).minus(SLACK))
          && deleteUnlessExpired(url, now.plus(LIFETIME))) {
        return Fence.EXPIRY;
      }
    } finally {
      store.delete(url);
    }
    throw new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the store of %s honours neither If-Match nor an expiry on a deletion, without which the folder %s cannot be published safely; name a single file, or write an Iceberg table"
            .formatted(bucket.location(), folder));
  }

  private S3Response writeProbe(String url) {
    return bucket.request(
        "write",
        url,
        key ->
            bucket
                .client()
                .putObject(
                    it -> it.bucket(bucket.name()).key(key), RequestBody.fromString("probe")));
  }

  /** Without the store's time, every request has expired. */
  private static Instant timeOf(S3Response reply) {
    return reply
        .sdkHttpResponse()
        .firstMatchingHeader("Date")
        .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
        .orElse(Instant.EPOCH);
  }

  private void deleteIfTagged(String url, String version, int harmlessStatus) {
    String tag = version.isEmpty() ? null : '"' + version + '"';
    var _ =
        bucket.succeeds(
            "delete",
            url,
            key ->
                bucket.client().deleteObject(it -> it.bucket(bucket.name()).key(key).ifMatch(tag)),
            Set.of(PRECONDITION_FAILED, harmlessStatus));
  }

  /** The request is sent only once, so that none is still on its way after an answer. */
  private boolean deleteUnlessExpired(String url, Instant signedAt) {
    return bucket.request(
        "delete",
        url,
        key -> {
          URI signed = signed(key, signedAt);
          S3Route route = S3Route.to(signed);
          try (HttpClient http = route.newJdkClient()) {
            HttpRequest request = route.newRequest(signed).DELETE().build();
            int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
            if (status / 100 != 2 && status != S3Bucket.FORBIDDEN) {
              throw S3Exception.builder().statusCode(status).build();
            }
            return status != S3Bucket.FORBIDDEN;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } catch (InterruptedException e) {
            throw ObjectStoreErrors.interrupted(e);
          }
        });
  }

  private URI signed(String key, Instant at) {
    var settings = bucket.client().serviceClientConfiguration();
    AwsCredentialsIdentity identity = settings.credentialsProvider().resolveIdentity().join();
    URI plain =
        URI.create(
            bucket.client().utilities().getUrl(it -> it.bucket(bucket.name()).key(key)).toString());
    return AwsV4HttpSigner.create()
        .sign(
            it ->
                it.identity(identity)
                    .request(
                        SdkHttpRequest.builder().method(SdkHttpMethod.DELETE).uri(plain).build())
                    .putProperty(AwsV4HttpSigner.REGION_NAME, settings.region().id())
                    .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false)
                    .putProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(
                        AwsV4FamilyHttpSigner.AUTH_LOCATION,
                        AwsV4FamilyHttpSigner.AuthLocation.QUERY_STRING)
                    .putProperty(AwsV4FamilyHttpSigner.EXPIRATION_DURATION, LIFETIME)
                    .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(at, ZoneOffset.UTC)))
        .request()
        .getUri();
  }
}
