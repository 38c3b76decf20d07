package io.stowage.columns.function;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.KeyHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Makes random values that are the same whenever they are computed again. The first argument is a
 * secret key, and the others tell a row from all other rows. They are chained through AES, which
 * gives 128 bits for each row that nobody can predict without the key.
 */
final class RandomKernels {
  private static final int BLOCK = 16;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private @Nullable Cipher cipher;
  private byte[] plain = {};
  private byte[] encrypted = {};

  Vector doubles(KernelArguments in) {
    byte[] blocks = blocks(in);
    double[] values = new double[in.rows()];
    for (int row = 0; row < values.length; row++) {
      values[row] = (double) ((long) WORDS.get(blocks, BLOCK * row) >>> 12) * 0x1p-52;
    }
    return DoubleVector.of(values);
  }

  Vector uuids(KernelArguments in) {
    byte[] bytes = Arrays.copyOf(blocks(in), BLOCK * in.rows());
    int[] offsets = new int[in.rows() + 1];
    for (int row = 0; row < in.rows(); row++) {
      int at = BLOCK * row;
      // The version 4 and the variant of RFC 4122.
      bytes[at + 6] = (byte) ((bytes[at + 6] & 0x0f) | 0x40);
      bytes[at + 8] = (byte) ((bytes[at + 8] & 0x3f) | 0x80);
      offsets[row + 1] = at + BLOCK;
    }
    return TextVector.flat(bytes, offsets, null, in.rows());
  }

  private byte[] blocks(KernelArguments in) {
    int length = BLOCK * in.rows();
    if (plain.length < length) {
      plain = new byte[length];
      encrypted = new byte[length];
    }
    Arrays.fill(encrypted, 0, length, (byte) 0);
    for (int part = 1; part < in.count(); part++) {
      byte[] chained = encrypted;
      encrypted = plain;
      plain = chained;
      mixIn(in.vector(part));
      encrypt(in.texts(0), length);
    }
    return encrypted;
  }

  private void mixIn(Vector part) {
    if (part instanceof TextVector text) {
      for (int row = 0; row < part.size(); row++) {
        // Two words of state, since 64 bits would collide among billions of rows.
        long first = text.length(row);
        long second = KeyHash.SEED;
        for (int at = text.start(row); at < text.end(row); ) {
          boolean hasWord = at + Long.BYTES <= text.end(row);
          first =
              KeyHash.combine(
                  first, hasWord ? (long) WORDS.get(text.bytes(), at) : text.bytes()[at]);
          second = KeyHash.combine(second, first);
          at += hasWord ? Long.BYTES : 1;
        }
        mixIn(BLOCK * row, first);
        mixIn(BLOCK * row + Long.BYTES, second);
      }
    } else {
      long[] values = ((LongVector) part).values();
      for (int row = 0; row < part.size(); row++) {
        mixIn(BLOCK * row, values[row]);
      }
    }
  }

  private void mixIn(int at, long word) {
    WORDS.set(plain, at, (long) WORDS.get(plain, at) ^ word);
  }

  @SuppressWarnings("InsecureCryptoUsage") // Each block is a row of its own, and no two are equal.
  private void encrypt(TextVector key, int length) {
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/ECB/NoPadding");
        cipher.init(
            Cipher.ENCRYPT_MODE, new SecretKeySpec(key.bytes(), key.start(0), BLOCK, "AES"));
      }
      cipher.doFinal(plain, 0, length, encrypted);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES", e);
    }
  }
}
