package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A location in an S3-compatible store. A file's version is its ETag. A pending file is a multipart
 * upload that has all its parts, and publishing completes that upload, so no bytes are copied.
 */
final class S3ObjectStore implements ObjectStore {
  private static final int FORBIDDEN = 403;
  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int INTERNAL_ERROR = 500;
  private static final int NOT_IMPLEMENTED = 501;

  /** S3 allows 10,000 parts, which makes 80 GB. */
  private static final int PART_BYTES = 8 << 20;

  /**
   * The part that marks a witness, whose own is the first. {@link #isPending} may add the second.
   */
  private static final int MARK = 3;

  private static final String WRONG_TAG = '"' + "0".repeat(32) + '"';

  /** The locations whose stores have passed {@link #requireSafeDeletion}. */
  private static final Set<Location> HONOUR_CONDITIONS = ConcurrentHashMap.newKeySet();

  private final Location location;
  private final S3Client client;
  private final String bucket;

  private S3ObjectStore(Location location) {
    this.location = location;
    this.client = S3Clients.of(location);
    this.bucket = ExternalUrls.withoutScheme(location.url()).split("/", 2)[0];
  }

  static ObjectStore of(Location location) {
    return new S3ObjectStore(location);
  }

  @Override
  public Optional<StoredObject> find(String url) {
    return request(
        "read",
        url,
        key -> {
          try {
            if (key.isEmpty()) {
              return Optional.empty();
            }
            HeadObjectResponse head = client.headObject(it -> it.bucket(bucket).key(key));
            return Optional.of(new StoredObject(url, head.contentLength(), bare(head.eTag())));
          } catch (S3Exception e) {
            if (e.statusCode() != NOT_FOUND) {
              throw e;
            }
            return Optional.empty();
          }
        });
  }

  @Override
  public void list(String prefix, Consumer<StoredObject> found) {
    request(
        "list",
        prefix,
        key -> {
          for (S3Object each :
              client.listObjectsV2Paginator(it -> it.bucket(bucket).prefix(key)).contents()) {
            if (!each.key().endsWith("/")) {
              found.accept(new StoredObject(urlOf(each.key()), each.size(), bare(each.eTag())));
            }
          }
          return key;
        });
  }

  @Override
  public boolean isFolder(String url) {
    return request(
        "list",
        url,
        key ->
            !client
                .listObjectsV2(it -> it.bucket(bucket).prefix(key + "/").maxKeys(1))
                .contents()
                .isEmpty());
  }

  @Override
  public ObjectReader open(StoredObject object) {
    return new ObjectReader() {
      @Override
      public StoredObject object() {
        return object;
      }

      @Override
      public byte[] read(long offset, int length) {
        return length == 0
            ? new byte[0]
            : request("read", object.url(), key -> readRange(object, key, offset, length));
      }

      @Override
      public void close() {}
    };
  }

  /** The reply is compared with the version, since not every store honours If-Match. */
  private byte[] readRange(StoredObject object, String key, long offset, int length) {
    String range = "bytes=%d-%d".formatted(offset, offset + length - 1);
    ResponseBytes<GetObjectResponse> reply =
        client.getObjectAsBytes(it -> it.bucket(bucket).key(key).range(range));
    String served = reply.response().contentRange();
    byte[] bytes = reply.asByteArrayUnsafe();
    if (bytes.length != length
        || (served != null && !served.endsWith("/" + object.size()))
        || !(object.version().isEmpty()
            || object.version().equals(bare(reply.response().eTag())))) {
      throw ObjectStoreErrors.changed(object.url());
    }
    return bytes;
  }

  @Override
  public PendingObject create(String url) {
    return new Upload(
        url,
        request("write", url, key -> client.createMultipartUpload(it -> it.bucket(bucket).key(key)))
            .uploadId());
  }

  @Override
  public void publish(String url, String token) {
    request("write", url, key -> client.completeMultipartUpload(completion(key, token).build()));
  }

  @Override
  public void publish(String url, String token, String witness) {
    publish(url, token);
    mark(url, witness);
  }

  private void mark(String url, String witness) {
    try {
      var _ = !witness.isEmpty() && addEmptyPart(url, witness, MARK);
    } catch (StowageException _) {
      // The file has appeared all the same.
    }
  }

  @Override
  public boolean isMarked(String url, String witness) {
    return request(
        "list",
        url,
        key -> {
          try {
            return client
                .listParts(it -> it.bucket(bucket).key(key).uploadId(idOf(witness)))
                .parts()
                .stream()
                .anyMatch(part -> part.partNumber() == MARK);
          } catch (S3Exception e) {
            if (mayPass(e)) {
              throw e;
            }
            // Not every store lists parts, nor for everybody.
            return false;
          }
        });
  }

  private static boolean mayPass(S3Exception e) {
    return e.isThrottlingException()
        || (e.statusCode() >= INTERNAL_ERROR && e.statusCode() != NOT_IMPLEMENTED);
  }

  @Override
  public void discardWitness(String url, String witness) {
    abort(url, idOf(witness));
  }

  @Override
  public boolean publishUnlessGone(String url, String token, String witness) {
    return request(
        "write",
        url,
        key -> {
          try {
            client.completeMultipartUpload(completion(key, token).build());
            mark(url, witness);
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() != NOT_FOUND || wasRepeated(e)) {
              throw e;
            }
            return false;
          }
        });
  }

  @Override
  public boolean publishIfAbsent(String url, String token) {
    return succeeds(
        "write",
        url,
        key -> client.completeMultipartUpload(completion(key, token).ifNoneMatch("*").build()),
        Set.of(PRECONDITION_FAILED, CONFLICT));
  }

  /** A token is the upload's id and then the ETag of each part, one to a line. */
  private CompleteMultipartUploadRequest.Builder completion(String key, String token) {
    List<String> lines = token.lines().toList();
    List<CompletedPart> parts =
        IntStream.range(1, lines.size())
            .mapToObj(
                part -> CompletedPart.builder().partNumber(part).eTag(lines.get(part)).build())
            .toList();
    return CompleteMultipartUploadRequest.builder()
        .bucket(bucket)
        .key(key)
        .uploadId(lines.getFirst())
        .multipartUpload(upload -> upload.parts(parts));
  }

  /** Whoever cannot list uploads can still add a part, which publishing leaves out. */
  @Override
  public boolean isPending(String url, String token) {
    try {
      return uploadsFrom(url).stream().anyMatch(upload -> upload.uploadId().equals(idOf(token)));
    } catch (StowageException _) {
      return addEmptyPart(url, token, (int) token.lines().count());
    }
  }

  /** Returns false if there is no such upload. */
  private boolean addEmptyPart(String url, String token, int number) {
    return succeeds(
        "write",
        url,
        key ->
            client.uploadPart(
                it -> it.bucket(bucket).key(key).uploadId(idOf(token)).partNumber(number),
                RequestBody.empty()),
        Set.of(NOT_FOUND));
  }

  private static String idOf(String token) {
    return token.lines().findFirst().orElseThrow();
  }

  @Override
  public void discard(String url, String token) {
    abort(url, idOf(token));
  }

  @Override
  public void discardPending(String prefix) {
    uploadsFrom(prefix).forEach(upload -> abort(urlOf(upload.key()), upload.uploadId()));
  }

  private List<MultipartUpload> uploadsFrom(String prefix) {
    return request(
        "list",
        prefix,
        key ->
            client
                .listMultipartUploadsPaginator(it -> it.bucket(bucket).prefix(key))
                .uploads()
                .stream()
                .filter(it -> it.key().startsWith(key) && it.key().indexOf('/', key.length()) < 0)
                .toList());
  }

  private void abort(String url, String uploadId) {
    var _ =
        succeeds(
            "discard",
            url,
            key -> client.abortMultipartUpload(it -> it.bucket(bucket).key(key).uploadId(uploadId)),
            Set.of(NOT_FOUND));
  }

  /** If so, the first request may have succeeded. */
  private static boolean wasRepeated(S3Exception e) {
    return !Objects.equals(e.numAttempts(), 1);
  }

  @Override
  public Runnable prepareDeletion(StoredObject version) {
    String tag = version.version().isEmpty() ? null : '"' + version.version() + '"';
    return () -> deleteIfTagged(version.url(), tag, Set.of(PRECONDITION_FAILED, NOT_FOUND));
  }

  /** Only trying shows it, since a store that does not know a header may ignore it. */
  @Override
  public void requireSafeDeletion(String folder) {
    if (HONOUR_CONDITIONS.contains(location)) {
      return;
    }
    String url = folder + "/.probe-" + UUID.randomUUID();
    request(
        "write",
        url,
        key -> client.putObject(it -> it.bucket(bucket).key(key), RequestBody.fromString("probe")));
    boolean honours;
    try {
      deleteIfTagged(url, WRONG_TAG, Set.of(PRECONDITION_FAILED, NOT_IMPLEMENTED));
      Optional<StoredObject> spared = find(url);
      spared.ifPresent(
          file ->
              deleteIfTagged(
                  url, '"' + file.version() + '"', Set.of(PRECONDITION_FAILED, NOT_IMPLEMENTED)));
      honours = spared.isPresent() && find(url).isEmpty();
    } finally {
      delete(url);
    }
    if (!honours) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the store of %s does not honour If-Match on a deletion, without which the folder %s cannot be published safely; name a single file, or write an Iceberg table"
              .formatted(location, folder));
    }
    HONOUR_CONDITIONS.add(location);
  }

  private void deleteIfTagged(String url, @Nullable String tag, Set<Integer> harmless) {
    var _ =
        succeeds(
            "delete",
            url,
            key -> client.deleteObject(it -> it.bucket(bucket).key(key).ifMatch(tag)),
            harmless);
  }

  /** Makes a request, and returns false if the store answers with one of some statuses. */
  private boolean succeeds(
      String verb, String url, Consumer<String> request, Set<Integer> harmless) {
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

  @Override
  public void delete(String url) {
    request("delete", url, key -> client.deleteObject(it -> it.bucket(bucket).key(key)));
  }

  /** Makes a request with the key of a URL. The SDK has already retried whatever fails here. */
  private <T> T request(String verb, String url, Function<String, T> request) {
    ObjectStoreErrors.requireUnder(location, url);
    String path = ExternalUrls.withoutScheme(url);
    try {
      return request.apply(path.substring(Math.min(path.length(), bucket.length() + 1)));
    } catch (S3Exception e) {
      throw refusal(verb, url, e);
    } catch (SdkException | UncheckedIOException e) {
      throw new StowageException(
          Thread.currentThread().isInterrupted() ? SqlState.QUERY_CANCELED : SqlState.IO_ERROR,
          "could not %s %s: the store of %s cannot be reached: %s"
              .formatted(verb, url, location, e.getMessage()));
    }
  }

  /** The store's own message is left out, because it may quote the request's credentials. */
  private StowageException refusal(String verb, String url, S3Exception e) {
    String code = e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
    String answer =
        "could not %s %s: the store answered %d%s"
            .formatted(verb, url, e.statusCode(), code == null ? "" : " " + code);
    return switch (e.statusCode()) {
      case NOT_FOUND ->
          new StowageException(SqlState.UNDEFINED_FILE, answer + "; it does not exist");
      case RANGE_NOT_SATISFIABLE -> ObjectStoreErrors.changed(url);
      case FORBIDDEN ->
          new StowageException(
              SqlState.INSUFFICIENT_PRIVILEGE, answer + "; check the credentials of " + location);
      default -> new StowageException(SqlState.IO_ERROR, answer);
    };
  }

  private String urlOf(String key) {
    return "s3://" + bucket + "/" + key;
  }

  /** Stores differ in whether they quote an ETag, and some list files without one. */
  private static String bare(@Nullable String tag) {
    return tag == null ? "" : tag.replace("\"", "");
  }

  private final class Upload implements PendingObject {
    private final String url;
    private final String id;
    private final List<String> parts = new ArrayList<>();
    private final ByteArrayOutputStream part = new ByteArrayOutputStream();
    private boolean finished;

    Upload(String url, String id) {
      this.url = url;
      this.id = id;
    }

    @Override
    public void write(ByteBuffer bytes) {
      while (bytes.hasRemaining()) {
        byte[] piece = new byte[Math.min(bytes.remaining(), PART_BYTES - part.size())];
        bytes.get(piece);
        part.writeBytes(piece);
        if (part.size() == PART_BYTES) {
          sendPart();
        }
      }
    }

    private void sendPart() {
      RequestBody body = RequestBody.fromBytes(part.toByteArray());
      int number = parts.size() + 1;
      parts.add(
          request(
                  "write",
                  url,
                  key ->
                      client.uploadPart(
                          it -> it.bucket(bucket).key(key).uploadId(id).partNumber(number), body))
              .eTag());
      part.reset();
    }

    @Override
    public String finish() {
      if (part.size() > 0 || parts.isEmpty()) {
        sendPart();
      }
      finished = true;
      return id + "\n" + String.join("\n", parts);
    }

    @Override
    public void close() {
      if (!finished) {
        abort(url, id);
      }
    }
  }
}
