package io.stowage.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The AES-GCM key in the secrets file, under which the catalog stores credentials. */
public record CredentialKey(String hex) {
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  public CredentialKey {
    if (HexFormat.of().parseHex(hex).length != KEY_BYTES) {
      throw new IllegalArgumentException("its key for credentials is damaged");
    }
  }

  /** Every machine derives the same key from a secrets file that has none of its own. */
  public static CredentialKey derivedFrom(TlsKeyring keyring) {
    byte[] secret = keyring.current().root().encodedKey().getBytes(UTF_8);
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
      return new CredentialKey(
          HexFormat.of().formatHex(mac.doFinal("credentials".getBytes(UTF_8))));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC", e);
    }
  }

  /** The result decrypts only with the same {@code context}, which is not hidden. */
  public String encrypt(byte[] plain, String context) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      byte[] encrypted = cipher(Cipher.ENCRYPT_MODE, nonce, context).doFinal(plain);
      return Base64.getEncoder()
          .encodeToString(
              ByteBuffer.allocate(NONCE_BYTES + encrypted.length)
                  .put(nonce)
                  .put(encrypted)
                  .array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  /** Empty if it was encrypted with another key or context. */
  public Optional<byte[]> decrypt(String encrypted, String context) {
    byte[] bytes = Base64.getDecoder().decode(encrypted);
    try {
      return Optional.of(
          cipher(Cipher.DECRYPT_MODE, bytes, context)
              .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES));
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  private Cipher cipher(int mode, byte[] startsWithNonce, String context)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(HexFormat.of().parseHex(hex), "AES"),
        new GCMParameterSpec(TAG_BITS, startsWithNonce, 0, NONCE_BYTES));
    cipher.updateAAD(context.getBytes(UTF_8));
    return cipher;
  }

  /** Leaves the key out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "the key for credentials";
  }
}
