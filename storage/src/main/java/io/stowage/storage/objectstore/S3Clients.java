package io.stowage.storage.objectstore;

import io.stowage.model.external.Location;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Makes the S3 client of a location from its options, and keeps it for later jobs. */
public final class S3Clients {
  private static final int MOST_KEPT = 64;
  static final Duration CONNECT_TIME = Duration.ofSeconds(5);
  static final Duration LONGEST_SILENCE = Duration.ofSeconds(60);

  /** Connections belong to the JVM and not to a client, so one that is dropped needs no closing. */
  private static final Map<Location, S3Client> KEPT = new ConcurrentHashMap<>();

  private S3Clients() {}

  /** The client is shared, and must not be closed. */
  public static S3Client of(Location location) {
    if (KEPT.size() > MOST_KEPT) {
      KEPT.clear();
    }
    return KEPT.computeIfAbsent(location, S3Clients::create);
  }

  private static S3Client create(Location location) {
    Optional<String> endpoint = location.option(Location.ENDPOINT);
    Region region = regionOf(location);
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClient(new WholeAnswerHttpClient())
            .region(region)
            // Path style reaches stores that have no host name for each bucket; there is no gain to
            // measure. It is off without an endpoint because Amazon prefers host names. Turn it on
            // there for a bucket whose name fits no certificate. journal/external-output.md
            // describes locations.
            .forcePathStyle(
                location
                    .option(Location.PATH_STYLE)
                    .map(Boolean::parseBoolean)
                    .orElse(endpoint.isPresent()))
            // Chunked signing and the newer checksums would let the store check each upload as it
            // streams; that gain was not measured. They are off because many compatible stores know
            // neither. Turn them on only once every supported store does. No journal entry covers
            // them.
            .serviceConfiguration(settings -> settings.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    endpoint.map(URI::create).ifPresent(builder::endpointOverride);
    return builder.credentialsProvider(S3Credentials.of(location, region)).build();
  }

  private static Region regionOf(Location location) {
    return Region.of(
        location
            .option(Location.REGION)
            .or(SdkSystemSetting.AWS_REGION::getStringValue)
            .or(() -> Optional.ofNullable(System.getenv("AWS_DEFAULT_REGION")))
            .filter(name -> !name.isBlank())
            .orElse("us-east-1"));
  }
}
