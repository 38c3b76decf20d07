package io.stowage.coordinator.external;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.external.Location;
import io.stowage.protocol.rpc.FreePortAllocator;
import io.stowage.storage.objectstore.S3Clients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * MinIO on loopback. It is the program that {@code MINIO} names, or else the one that .ci/run has
 * installed. Without either the test is skipped, except in CI.
 */
public final class MinioTestServer implements AutoCloseable {
  private static final String KEY_ID = "test-key";
  private static final String SECRET = "test-secret";

  private final Process process;
  private final Path log;
  private final String endpoint;

  /** Starts a store that keeps its buckets in a folder. */
  public MinioTestServer(Path folder) throws IOException {
    Path program =
        Path.of(System.getenv().getOrDefault("MINIO", "../.ci/minio/bin/minio")).toAbsolutePath();
    assumeTrue(
        Files.isExecutable(program) || Boolean.parseBoolean(System.getenv("CI")),
        "install conda-forge's minio-server, and set MINIO to its program, to run this test");
    this.endpoint = "127.0.0.1:" + FreePortAllocator.pick();
    Path data = Files.createDirectories(folder.resolve("data"));
    this.log = folder.resolve("minio.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                program.toString(), "server", "--quiet", "--address", endpoint, data.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME", folder.toString(),
                "MINIO_ROOT_USER", KEY_ID,
                "MINIO_ROOT_PASSWORD", SECRET,
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off",
                "MINIO_CI_CD", "on"));
    this.process = builder.start();
  }

  /** Creates a bucket, and returns a location of the same name for it. */
  public Location location(String name) throws IOException {
    Location location =
        new Location(
            name,
            "s3://" + name,
            Map.of(
                Location.ENDPOINT, "http://" + endpoint,
                Location.ACCESS_KEY_ID, KEY_ID,
                Location.SECRET_ACCESS_KEY, SECRET));
    for (int tries = 1; ; tries++) {
      try {
        S3Clients.of(location).createBucket(it -> it.bucket(name));
        return location;
      } catch (SdkException e) {
        if (tries == 100 || !process.isAlive()) {
          throw new IOException("MinIO has not started: " + Files.readString(log), e);
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      }
    }
  }

  /** The statement that makes a location known to a cluster. */
  public static String createStatement(Location location) {
    return location.options().entrySet().stream()
        .map(option -> "%s '%s'".formatted(option.getKey(), option.getValue()))
        .collect(
            Collectors.joining(
                ", ",
                "CREATE OR REPLACE LOCATION %s '%s' WITH ("
                    .formatted(location.name(), location.url()),
                ")"));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
