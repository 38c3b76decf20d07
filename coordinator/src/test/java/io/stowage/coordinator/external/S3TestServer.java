package io.stowage.coordinator.external;

import io.stowage.model.external.Location;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/** A real S3 server, s3proxy, which keeps its buckets in a folder and checks signatures. */
public final class S3TestServer implements AutoCloseable {
  private static final String KEY_ID = "test-key";
  private static final String SECRET = "test-secret";

  private final Path folder;
  private final S3Proxy server;

  public S3TestServer(Path folder) throws Exception {
    this.folder = Files.createDirectories(folder);
    this.server =
        S3Proxy.builder()
            .blobStore(new FilesystemNio2BlobStore(folder.toString()))
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V2_OR_V4, KEY_ID, SECRET)
            .ignoreUnknownHeaders(true)
            .build();
    server.start();
  }

  /** Creates a bucket, and returns a location of the same name for it. */
  public Location location(String name) throws IOException {
    Files.createDirectories(folder.resolve(name));
    return new Location(
        name,
        "s3://" + name,
        Map.of(
            Location.ENDPOINT, "http://127.0.0.1:" + server.getPort(),
            Location.ACCESS_KEY_ID, KEY_ID,
            Location.SECRET_ACCESS_KEY, SECRET));
  }

  @Override
  public void close() {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
