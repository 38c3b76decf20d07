package io.stowage.storage.objectstore;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A location in an S3-compatible store. A file's version is its ETag. A pending file is a multipart
 * upload that has all its parts, and publishing completes that upload, so no bytes are copied.
 */
final class S3ObjectStore implements ObjectStore {
  private static final int NOT_FOUND = S3Bucket.NOT_FOUND;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  private static final int INTERNAL_ERROR = 500;
  private static final int NOT_IMPLEMENTED = 501;

  private static final Set<Integer> REFUSALS =
      Set.of(400, 401, S3Bucket.FORBIDDEN, 405, NOT_IMPLEMENTED);

  /** S3 allows 10,000 parts, which makes 80 GB. */
  private static final int PART_BYTES = 8 << 20;

  /**
   * The part that marks a witness, whose own is the first. {@link #isPending} may add the second.
   */
  private static final int MARK = 3;

  private final S3Bucket bucket;
  private final S3Client client;
  private final S3Listing listing;
  private final S3FencedDeletion deletions;

  private S3ObjectStore(Location location) {
    this.bucket = S3Bucket.of(location);
    this.client = bucket.client();
    this.listing = new S3Listing(bucket);
    this.deletions = new S3FencedDeletion(bucket, this);
  }

  static ObjectStore of(Location location) {
    return new S3ObjectStore(location);
  }

  @Override
  public Optional<StoredObject> find(String url) {
    return bucket.read(
        "read",
        url,
        key -> {
          try {
            if (key.isEmpty()) {
              return Optional.empty();
            }
            HeadObjectResponse head = client.headObject(it -> it.bucket(bucket.name()).key(key));
            return Optional.of(
                new StoredObject(url, head.contentLength(), S3Bucket.bare(head.eTag())));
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
    listing.list(List.of(prefix), found);
  }

  @Override
  public void list(List<String> prefixes, Consumer<StoredObject> found, ListingObserver observer) {
    listing.list(prefixes, found);
  }

  @Override
  public Optional<FolderBrowser> browser() {
    return Optional.of(listing);
  }

  @Override
  public List<String> firstFilesIn(String folder) {
    return listing.firstFilesIn(folder + "/");
  }

  @Override
  public boolean isFolder(String url) {
    return listing.hasAny(url + "/");
  }

  @Override
  public ObjectReader open(StoredObject object) {
    return new ReadAheadObjectReader(
        object,
        (offset, length) ->
            bucket.read("read", object.url(), key -> readRange(object, key, offset, length)));
  }

  /** The reply is compared with the version, since not every store honours If-Match. */
  private byte[] readRange(StoredObject object, String key, long offset, int length) {
    String range = "bytes=%d-%d".formatted(offset, offset + length - 1);
    byte[] bytes = new byte[length];
    boolean isSame =
        client.getObject(
            it -> it.bucket(bucket.name()).key(key).range(range),
            (reply, body) -> isPartOf(object, reply, length) && fill(bytes, body));
    if (!isSame) {
      throw ObjectStoreErrors.changed(object.url());
    }
    return bytes;
  }

  private static boolean isPartOf(StoredObject object, GetObjectResponse reply, int length) {
    return (reply.contentLength() == null || reply.contentLength() == length)
        && (reply.contentRange() == null || reply.contentRange().endsWith("/" + object.size()))
        && (object.version().isEmpty() || object.version().equals(S3Bucket.bare(reply.eTag())));
  }

  /** Returns whether the body has no more than these bytes. */
  private static boolean fill(byte[] bytes, InputStream body) {
    try {
      new DataInputStream(body).readFully(bytes);
      return body.read() < 0;
    } catch (IOException e) {
      throw RetryableException.create("the answer broke off: " + e, e);
    }
  }

  @Override
  public PendingObject create(String url) {
    return new Upload(
        url,
        bucket
            .request(
                "write",
                url,
                key -> client.createMultipartUpload(it -> it.bucket(bucket.name()).key(key)))
            .uploadId());
  }

  @Override
  public void publish(String url, String token) {
    bucket.request(
        "write", url, key -> client.completeMultipartUpload(completion(key, token).build()));
  }

  @Override
  public void publish(String url, String token, String witness) {
    publish(url, token);
    mark(url, witness);
  }

  @Override
  public void mark(String url, String witness) {
    try {
      var _ = !witness.isEmpty() && addEmptyPart(url, witness, MARK);
    } catch (StowageException _) {
      // The file has appeared all the same.
    }
  }

  @Override
  public boolean isMarked(String url, String witness) {
    return bucket.request(
        "list",
        url,
        key -> {
          try {
            return client
                .listParts(it -> it.bucket(bucket.name()).key(key).uploadId(idOf(witness)))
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
    bucket.abort(url, idOf(witness));
  }

  @Override
  public boolean publishUnlessGone(String url, String token, String witness) {
    return bucket.request(
        "write",
        url,
        key -> {
          try {
            completeFirst(url, completion(key, token));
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
    return bucket.succeeds(
        "write",
        url,
        key -> client.completeMultipartUpload(completion(key, token).ifNoneMatch("*").build()),
        Set.of(PRECONDITION_FAILED, CONFLICT));
  }

  @Override
  public boolean publishInPlaceOf(StoredObject found, String token) {
    return bucket.succeeds(
        "write",
        found.url(),
        key ->
            client.completeMultipartUpload(
                completion(key, token).ifMatch('"' + found.version() + '"').build()),
        Set.of(PRECONDITION_FAILED, CONFLICT));
  }

  @Override
  public boolean publishFirstIfAbsent(String url, String token) {
    return bucket.succeeds(
        "write",
        url,
        key -> completeFirst(url, completion(key, token).ifNoneMatch("*")),
        Set.of(PRECONDITION_FAILED, CONFLICT));
  }

  private void completeFirst(String url, CompleteMultipartUploadRequest.Builder request) {
    try {
      client.completeMultipartUpload(request.build());
    } catch (S3Exception e) {
      if (REFUSALS.contains(e.statusCode()) && !wasRepeated(e)) {
        throw new PublishingRefusedException(bucket.refusal("write", url, e));
      }
      throw e;
    }
  }

  /** Some stores accept the abort of an upload that is gone, so its URL is watched too. */
  @Override
  public boolean discardRefused(String url, String token) {
    Optional<StoredObject> before = find(url);
    return isPending(url, token)
        && bucket.abortIfFound(url, idOf(token))
        && find(url).equals(before);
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
        .bucket(bucket.name())
        .key(key)
        .uploadId(lines.getFirst())
        .multipartUpload(upload -> upload.parts(parts));
  }

  /** Whoever cannot list uploads can still add a part, which publishing leaves out. */
  @Override
  public boolean isPending(String url, String token) {
    try {
      return bucket.uploadsOf(url).stream()
          .anyMatch(upload -> upload.uploadId().equals(idOf(token)));
    } catch (StowageException _) {
      return addEmptyPart(url, token, (int) token.lines().count());
    }
  }

  /** Returns false if there is no such upload. */
  private boolean addEmptyPart(String url, String token, int number) {
    return bucket.succeeds(
        "write",
        url,
        key ->
            client.uploadPart(
                it -> it.bucket(bucket.name()).key(key).uploadId(idOf(token)).partNumber(number),
                RequestBody.empty()),
        Set.of(NOT_FOUND));
  }

  private static String idOf(String token) {
    return token.lines().findFirst().orElseThrow();
  }

  @Override
  public void discard(String url, String token) {
    bucket.abort(url, idOf(token));
  }

  @Override
  public void discardPendingAtAnyDepth(String prefix, List<String> known) {
    String name = ExternalUrls.nameOf(prefix);
    bucket.uploadsFrom(ExternalUrls.folderOf(prefix) + "/").stream()
        .filter(upload -> ExternalUrls.nameOf(upload.key()).startsWith(name))
        .forEach(bucket::abort);
    discardPending(prefix, known);
  }

  @Override
  public void discardPending(String prefix) {
    bucket.uploadsFrom(prefix).forEach(bucket::abort);
    deletions.outlastPrepared(prefix);
  }

  @Override
  public void discardPending(String prefix, List<String> known) {
    discardPending(prefix);
    ConcurrentFileActions.forEach(known, url -> bucket.uploadsOf(url).forEach(bucket::abort));
  }

  /** If so, the first request may have succeeded. */
  private static boolean wasRepeated(S3Exception e) {
    return !Objects.equals(e.numAttempts(), 1);
  }

  @Override
  public Runnable prepareDeletion(StoredObject version) {
    return deletions.prepare(version);
  }

  @Override
  public void requireSafeDeletion(String folder) {
    deletions.requireFence(folder);
  }

  @Override
  public void delete(String url) {
    bucket.request(
        "delete", url, key -> client.deleteObject(it -> it.bucket(bucket.name()).key(key)));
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
          bucket
              .request(
                  "write",
                  url,
                  key ->
                      client.uploadPart(
                          it -> it.bucket(bucket.name()).key(key).uploadId(id).partNumber(number),
                          body))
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
        bucket.abort(url, id);
      }
    }
  }
}
