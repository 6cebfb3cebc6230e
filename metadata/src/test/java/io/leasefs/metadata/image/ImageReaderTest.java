package io.leasefs.metadata.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.namespace.RandomEdits;
import io.leasefs.metadata.namespace.StateDriver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ImageReaderTest {
    private static byte[] image;

    @BeforeAll
    static void writeImage() throws IOException {
        var driver = new StateDriver();
        var edits = new RandomEdits(1, driver);
        for (int step = 0; step < 500; step++) {
            driver.applyEdit(edits.generateEdit());
        }
        image = driver.writeImage();
    }

    @Test
    void refusesEverySingleBitFlip() {
        for (int bitIndex = 0; bitIndex < image.length * Byte.SIZE; bitIndex++) {
            byte[] damagedImage = image.clone();
            damagedImage[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertRefused(damagedImage);
        }
    }

    @Test
    void takesEveryBitFlipInTheVersionFieldForDamage() {
        for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
            byte[] damagedImage = image.clone();
            damagedImage[Long.BYTES + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertThatThrownBy(() -> ImageReader.verifyImage(new ByteArrayInputStream(damagedImage)))
                    .isExactlyInstanceOf(IOException.class);
        }
    }

    @Test
    void refusesEveryTruncationAndTrailingBytes() {
        for (int length = 0; length < image.length; length++) {
            assertRefused(Arrays.copyOf(image, length));
        }
        assertRefused(Arrays.copyOf(image, image.length + 1));
    }

    @Test
    void loadsImageOfManyBlocks() throws IOException {
        var driver = new StateDriver();
        for (int index = 0; index < 20_000; index++) {
            driver.createFile("/cameras/%d/%d.ts".formatted(index % 100, index), 1);
        }
        byte[] expectedImage = driver.writeImage();

        ImageReader.verifyImage(new ByteArrayInputStream(expectedImage));
        driver.reloadState();

        assertThat(expectedImage).hasSizeGreaterThan(1 << 20).isEqualTo(driver.writeImage());
        assertThat(driver.getFile("/cameras/99/19999.ts").getOpenChunks()).hasSize(1);
    }

    private static void assertRefused(byte[] damagedImage) {
        assertThatThrownBy(() -> ImageReader.verifyImage(new ByteArrayInputStream(damagedImage)))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> ImageReader.readImage(new ByteArrayInputStream(damagedImage)))
                .isInstanceOf(IOException.class);
    }
}
