package io.stowage.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.gateway.wire.FrontendMessageReader;
import io.stowage.model.access.ScramVerifier;
import io.stowage.sql.pgtype.ClientText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's side of SCRAM-SHA-256 authentication (RFC 5802 and 7677). Over TLS a client may bind
 * its proof to the server's certificate. That defeats a man in the middle even if the client cannot
 * verify the certificate.
 */
final class ScramAuthenticator {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final String BOUND_MECHANISM = ScramMechanism.SCRAM_SHA_256_PLUS.getName();
  private static final String BOUND_HEADER = "p=tls-server-end-point,,";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 18;

  /** The user named here is ignored, as PostgreSQL does: the startup message has named one. */
  private static final Pattern FIRST =
      Pattern.compile(
          "(?<header>(?:[ny]|p=[^,]*),,)(?<bare>n=[^,]*,r=(?<nonce>[!-~&&[^,]]+)(?:,.*)?)");

  /** A proof is 32 bytes. */
  private static final Pattern FINAL =
      Pattern.compile(
          "(?<signed>c=(?<header>[^,]*),r=(?<nonce>[^,]*)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private ScramAuthenticator() {}

  /** It has no equals sign, since asyncpg looks for "s=" and "i=" anywhere in the challenge. */
  static String nonce() {
    byte[] bytes = new byte[NONCE_BYTES];
    RANDOM.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /**
   * Returns only if the client knows the user's password.
   *
   * @param judge runs the test of the client's proof, and throws if that fails
   */
  static void authenticate(
      Consumer<BooleanSupplier> judge,
      ScramVerifier verifier,
      Optional<byte[]> binding,
      FrontendMessageReader in,
      BackendMessageWriter out)
      throws IOException {
    List<String> offered =
        binding.isPresent()
            ? List.of(BOUND_MECHANISM, MECHANISM.getName())
            : List.of(MECHANISM.getName());
    out.login(
        BackendMessageWriter.AuthenticationStep.MECHANISMS, String.join("\0", offered) + "\0\0");
    out.flush();
    FrontendMessage choice = in.credentials();
    String mechanism = choice.string();
    if (!offered.contains(mechanism)) {
      throw FrontendMessage.violation("it chose a way to log in that was not offered");
    }
    Matcher first = match(FIRST, choice.value().map(ClientText::decode).orElse(""));
    String channel = channel(mechanism, first.group("header"), binding);

    String nonce = first.group("nonce") + nonce();
    String challenge = "r=%s,s=%s,i=%s".formatted(nonce, verifier.salt(), verifier.iterations());
    out.login(BackendMessageWriter.AuthenticationStep.CHALLENGE, challenge);
    out.flush();
    Matcher last = match(FINAL, ClientText.decode(in.credentials().rest()));

    String transcript = String.join(",", first.group("bare"), challenge, last.group("signed"));
    judge.accept(
        () ->
            last.group("nonce").equals(nonce)
                && last.group("header").equals(channel)
                && ScramFunctions.verifyClientProof(
                    MECHANISM,
                    Base64.getDecoder().decode(last.group("proof")),
                    Base64.getDecoder().decode(verifier.storedKey()),
                    transcript));
    out.login(
        BackendMessageWriter.AuthenticationStep.PROOF,
        "v="
            + base64(
                ScramFunctions.serverSignature(
                    MECHANISM, Base64.getDecoder().decode(verifier.serverKey()), transcript)));
    out.login(BackendMessageWriter.AuthenticationStep.ACCEPTED, "");
  }

  /** What the client must sign, given the header by which it says how it binds. */
  private static String channel(String mechanism, String header, Optional<byte[]> binding) {
    boolean bound = mechanism.equals(BOUND_MECHANISM);
    // "y" says that the client could bind but was not offered to, so somebody removed the offer.
    boolean fits =
        bound
            ? header.equals(BOUND_HEADER)
            : header.equals("n,,") || (header.equals("y,,") && binding.isEmpty());
    if (!fits) {
      throw FrontendMessage.violation("its channel binding does not fit what was offered");
    }
    ByteArrayOutputStream signed = new ByteArrayOutputStream();
    signed.writeBytes(header.getBytes(UTF_8));
    binding.filter(_ -> bound).ifPresent(signed::writeBytes);
    return base64(signed.toByteArray());
  }

  private static Matcher match(Pattern form, String message) {
    Matcher matcher = form.matcher(message);
    if (!matcher.matches()) {
      throw FrontendMessage.violation("a SCRAM message is malformed");
    }
    return matcher;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
