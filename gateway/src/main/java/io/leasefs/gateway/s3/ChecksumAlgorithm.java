package io.leasefs.gateway.s3;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.ObjectChecksum;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** S3's checksum algorithms, by the names that it gives them. */
enum ChecksumAlgorithm {
    CRC32,
    CRC32C,
    CRC64NVME,
    MD5,
    SHA1,
    SHA256,
    SHA512;

    static final String HEADER_PREFIX = "x-amz-checksum-";

    /** A running checksum. */
    record Digest(Consumer<ByteBuffer> input, Supplier<byte[]> output) {
        /** Leaves the position of {@code bytes} unchanged. */
        void addBytes(ByteBuffer bytes) {
            input.accept(bytes.duplicate());
        }

        ByteString finishValue() {
            return ByteString.copyFrom(output.get());
        }
    }

    static ChecksumAlgorithm parseName(String name) throws S3Exception {
        return Enums.getIfPresent(ChecksumAlgorithm.class, Ascii.toUpperCase(name))
                .toJavaUtil()
                .orElseThrow(() -> S3Exception.createBadRequest(
                        "InvalidRequest",
                        "the checksum algorithm \"%s\" is not one of %s".formatted(name, List.of(values()))));
    }

    /** Returns null for the empty name. */
    static @Nullable ChecksumAlgorithm parseOptionalName(String name) throws S3Exception {
        return name.isEmpty() ? null : parseName(name);
    }

    /** Returns the value of the header or element that has {@code checksum}. */
    static String formatValue(ObjectChecksum checksum) {
        return BaseEncoding.base64().encode(checksum.getValue().toByteArray())
                + (checksum.getIsComposite() ? "-" + checksum.getPartCount() : "");
    }

    static String formatType(ObjectChecksum checksum) {
        return checksum.getIsComposite() ? "COMPOSITE" : "FULL_OBJECT";
    }

    static String getHeaderName(ObjectChecksum checksum) {
        return HEADER_PREFIX + Ascii.toLowerCase(checksum.getAlgorithm());
    }

    /** Adds an element such as {@code ChecksumCRC32}, unless {@code checksum} is empty. */
    static XmlDocument addElement(XmlDocument xml, ObjectChecksum checksum) {
        return checksum.getValue().isEmpty()
                ? xml
                : xml.addElement("Checksum" + checksum.getAlgorithm(), formatValue(checksum));
    }

    ObjectChecksum createChecksum(ByteString value) {
        return ObjectChecksum.newBuilder().setAlgorithm(name()).setValue(value).build();
    }

    Digest createDigest() {
        return switch (this) {
            case CRC32 -> wrapCrc(new java.util.zip.CRC32(), Integer.BYTES);
            case CRC32C -> wrapCrc(new java.util.zip.CRC32C(), Integer.BYTES);
            case CRC64NVME -> wrapCrc(new Crc64Nvme(), Long.BYTES);
            case MD5 -> createMessageDigest("MD5");
            case SHA1 -> createMessageDigest("SHA-1");
            case SHA256 -> createMessageDigest("SHA-256");
            case SHA512 -> createMessageDigest("SHA-512");
        };
    }

    private static Digest wrapCrc(Checksum crc, int byteCount) {
        return new Digest(
                crc::update,
                () -> Arrays.copyOfRange(Longs.toByteArray(crc.getValue()), Long.BYTES - byteCount, Long.BYTES));
    }

    private static Digest createMessageDigest(String name) {
        try {
            MessageDigest digest = MessageDigest.getInstance(name);
            return new Digest(digest::update, digest::digest);
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }
}
