package io.stowage.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.IOException;
import picocli.CommandLine.IVersionProvider;

/** Answers {@code stowage --version}, with the number that the build took from its POM. */
final class ReleaseVersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    String number = Resources.toString(Resources.getResource(getClass(), "version.txt"), UTF_8);
    return new String[] {
      "stowage %s (cluster version %d)"
          .formatted(number.strip(), SoftwareRelease.CURRENT.newestVersion())
    };
  }
}
