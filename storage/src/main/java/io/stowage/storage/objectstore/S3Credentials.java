package io.stowage.storage.objectstore;

import io.stowage.model.external.Location;
import java.net.URI;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.StsClientBuilder;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;

/**
 * Finds the credentials of a location. All that expire are renewed in time, but for its own keys.
 */
final class S3Credentials {
  private S3Credentials() {}

  static AwsCredentialsProvider of(Location location, Region region) {
    AwsCredentialsProvider own =
        keysOf(location)
            .<AwsCredentialsProvider>map(StaticCredentialsProvider::create)
            .orElseGet(() -> ofNode(location));
    Optional<String> role = location.option(Location.ROLE_ARN);
    if (role.isEmpty()) {
      return own;
    }
    StsClientBuilder tokens =
        StsClient.builder()
            .httpClient(new WholeAnswerHttpClient())
            .region(region)
            .credentialsProvider(own);
    location
        .option(Location.STS_ENDPOINT)
        .or(() -> location.option(Location.ENDPOINT))
        .map(URI::create)
        .ifPresent(tokens::endpointOverride);
    return StsAssumeRoleCredentialsProvider.builder()
        .stsClient(tokens.build())
        .refreshRequest(
            it ->
                it.roleArn(role.get())
                    .roleSessionName("stowage")
                    .externalId(location.option(Location.EXTERNAL_ID).orElse(null)))
        .build();
  }

  private static AwsCredentialsProvider ofNode(Location location) {
    // On, instance_role asks the machine's metadata service for its role; there is no gain to
    // measure. It is off so that a location whose keys were forgotten does not lend that role to
    // its
    // users. Turn it on where the role is meant for them. See journal/object-stores.md.
    if (location.option(Location.INSTANCE_ROLE).filter(Boolean::parseBoolean).isPresent()) {
      return InstanceProfileCredentialsProvider.create();
    }
    return AwsCredentialsProviderChain.of(
        SystemPropertyCredentialsProvider.create(),
        EnvironmentVariableCredentialsProvider.create(),
        WebIdentityTokenFileCredentialsProvider.create(),
        ProfileCredentialsProvider.builder()
            .profileFile(ProfileFileSupplier.defaultSupplier())
            .build(),
        // This asks only the address that the node's environment names.
        ContainerCredentialsProvider.create(),
        () -> {
          throw SdkClientException.create(
              "give the location keys, or instance_role true to use the machine's role");
        });
  }

  private static Optional<AwsCredentials> keysOf(Location location) {
    String secret = location.option(Location.SECRET_ACCESS_KEY).orElse("");
    return location
        .option(Location.ACCESS_KEY_ID)
        .map(
            id ->
                location
                    .option(Location.SESSION_TOKEN)
                    .<AwsCredentials>map(token -> AwsSessionCredentials.create(id, secret, token))
                    .orElseGet(() -> AwsBasicCredentials.create(id, secret)));
  }
}
