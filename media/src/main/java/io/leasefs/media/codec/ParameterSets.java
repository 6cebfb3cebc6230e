package io.leasefs.media.codec;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The parameter sets in the decoder configuration of H.264 or H.265 (ISO/IEC 14496-15). Before a key frame they replace those of the
 * file's header, which lets one file change its resolution.
 *
 * @param lengthBytes the size of the length before each NAL unit, or 0 for another codec
 * @param nalUnits in the form of a sample
 */
public record ParameterSets(int lengthBytes, ByteString nalUnits) {
    public static final ParameterSets NONE = new ParameterSets(0, ByteString.EMPTY);

    /** Returns {@link #NONE} if {@code configuration} is cut short. */
    public static ParameterSets parseConfiguration(ByteBuffer configuration, boolean isH265) {
        try {
            ByteBuffer input = configuration.slice().position(isH265 ? 21 : 4);
            int lengthBytes = (input.get() & 3) + 1;
            ByteString nalUnits = ByteString.EMPTY;
            int arrayCount = isH265 ? Byte.toUnsignedInt(input.get()) : 2;
            for (int arrayIndex = 0; arrayIndex < arrayCount; arrayIndex++) {
                int firstByte = Byte.toUnsignedInt(input.get());
                int unitCount = isH265 ? input.getChar() : firstByte & (arrayIndex == 0 ? 0x1F : 0xFF);
                for (int count = 0; count < unitCount; count++) {
                    byte[] unit = new byte[input.getChar()];
                    input.get(unit);
                    nalUnits = nalUnits.concat(ByteString.copyFrom(
                                    Ints.toByteArray(unit.length), Integer.BYTES - lengthBytes, lengthBytes))
                            .concat(ByteString.copyFrom(unit));
                }
            }
            return new ParameterSets(lengthBytes, nalUnits);
        } catch (BufferUnderflowException | IllegalArgumentException error) {
            return NONE;
        }
    }
}
