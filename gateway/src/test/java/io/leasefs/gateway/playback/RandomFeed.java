package io.leasefs.gateway.playback;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.playback.NumberedStream.Unit;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** Records a stream through random pauses, stalls, losses, roll-overs, reconnections, takeovers and second receivers, and keeps a model of what it stores. */
final class RandomFeed {
    /** A frame was captured, and arrived at each recorder that has stored it, between these seconds. */
    record Times(double min, double max) {
        Times join(Times other) {
            return new Times(Math.min(min, other.min), Math.max(max, other.max));
        }
    }

    /** The stored video frames whose group of pictures is stored up to them. */
    final NavigableMap<Integer, Times> pictures = new TreeMap<>();

    final Map<Integer, Times> videoTimes = new HashMap<>();
    final Map<Integer, Times> audioTimes = new HashMap<>();
    final List<String> events = new ArrayList<>();

    double nowSeconds;

    private final NumberedStream stream;
    private final List<Unit> units;
    private final TestFeed feed;
    private final LeaseFsClient client;
    private final Random random;
    private final boolean hasRareEvents;
    private final Source source;
    private Upload upload;
    private boolean needsHeader = true;
    private int index;

    /** The capture time of a frame exceeds its timestamp by this much. */
    private double delaySeconds;

    /** {@code hasRareEvents} adds successors whose clocks are far ahead, and losses that the frame numbers hide. */
    RandomFeed(NumberedStream stream, TestFeed feed, LeaseFsClient client, Random random, boolean hasRareEvents)
            throws IOException {
        this.hasRareEvents = hasRareEvents;
        this.stream = stream;
        this.units = stream.units;
        this.feed = feed;
        this.client = client;
        this.random = random;
        source = new Source(stream.format, new byte[0], List.of(), List.of());
        upload = feed.startUpload(source);
    }

    void recordFeed() throws IOException {
        while (true) {
            int firstIndex = index;
            writeUnits(findUnit(index, random.nextInt(40, 150)));
            if (getNumber(index) >= NumberedStream.FRAME_COUNT - 200) {
                break;
            }
            switch (random.nextInt(7)) {
                case 0 -> pauseSource();
                case 1 -> stallNetwork();
                case 2 -> loseFrames(firstIndex);
                case 3 -> rollOver();
                case 4 -> reconnect();
                case 5 -> addSecondReceiver(firstIndex);
                default -> takeOver(firstIndex);
            }
        }
        closeUpload();
    }

    private void pauseSource() throws IOException {
        double pauseSeconds = random.nextDouble(3, 10);
        addEvent("pause of %.1f s".formatted(pauseSeconds));
        if (stream.format != Format.TS) {
            writeUnit(pauseSeconds);
        }
        delaySeconds += pauseSeconds;
    }

    private void stallNetwork() throws IOException {
        addEvent("stall");
        nowSeconds += random.nextDouble(2.6, 4);
        while (getNumber(index) / 25.0 + delaySeconds < nowSeconds) {
            writeUnit(0);
        }
    }

    private void loseFrames(int firstIndex) {
        int number = getNumber(index);
        if (hasRareEvents && tryLoseKeyFrame(firstIndex)) {
            addEvent("hidden loss from " + number);
            return;
        }
        // The frame numbers of the stream have four bits, so they do not show every loss.
        for (index = findUnit(index, random.nextInt(70, 110));
                !stream.startsGroup(units.get(index))
                        && Math.floorMod(
                                        getNumber(index) % stream.groupFrameCount
                                                - (number - 1) % stream.groupFrameCount,
                                        16)
                                <= 1; ) {
            index++;
        }
        addEvent("loss from " + number);
    }

    /** The frame numbers continue across the loss, which follows a whole group, and ends shortly before a key frame. */
    private boolean tryLoseKeyFrame(int firstIndex) {
        int groupFrameCount = stream.groupFrameCount;
        int lastNumber = getNumber(index) - 1;
        int keyNumber = lastNumber - lastNumber % groupFrameCount;
        for (int nextIndex = findUnit(index, 60);
                keyNumber - groupFrameCount >= getNumber(firstIndex) && nextIndex < findUnit(index, 150);
                nextIndex++) {
            int number = getNumber(nextIndex);
            int stepCount = number % groupFrameCount - lastNumber % groupFrameCount;
            if (number > keyNumber + groupFrameCount
                    && number % groupFrameCount > Math.max(0, groupFrameCount - 30)
                    && stepCount != 1
                    && Math.floorMod(stepCount, 16) <= 1) {
                index = nextIndex;
                return true;
            }
        }
        return false;
    }

    private void rollOver() throws IOException {
        do {
            writeUnit(0);
        } while (!stream.startsGroup(units.get(index)));
        addEvent("roll-over");
        closeUpload();
        startUpload(feed.startUpload(source));
    }

    private void reconnect() throws IOException {
        closeUpload();
        index = findUnit(index, random.nextInt(20, 80));
        while (random.nextInt(40) > 0 && !stream.startsGroup(units.get(index))) {
            index++;
        }
        addEvent("reconnection");
        startUpload(feed.startUpload(source));
    }

    /** Another receiver has stored the frames from a key frame on, and a few more or fewer, before the camera fell silent. */
    private void addSecondReceiver(int firstIndex) throws IOException {
        int keyIndex = firstIndex + 1;
        while (keyIndex < index - 4 && !stream.startsGroup(units.get(keyIndex))) {
            keyIndex++;
        }
        if (keyIndex >= index - 4) {
            return;
        }
        int endIndex = index + random.nextInt(-3, 4);
        double skewSeconds = random.nextDouble(-0.4, 0.4);
        addEvent("second receiver of %d to %d (skew %.2f s)"
                .formatted(getNumber(keyIndex), getNumber(endIndex), skewSeconds));
        closeUpload();
        startUpload(feed.startUpload(source));
        int lastIndex = Math.max(index, endIndex);
        index = keyIndex;
        delaySeconds += skewSeconds;
        nowSeconds = 0;
        writeUnits(endIndex);
        index = lastIndex;
        delaySeconds += 3;
        reconnect();
    }

    /** The successor repeats the frames from a key frame after {@code firstIndex} on. */
    private void takeOver(int firstIndex) throws IOException {
        int keyIndex = index - 2;
        while (keyIndex > firstIndex && !stream.startsGroup(units.get(keyIndex))) {
            keyIndex--;
        }
        if (keyIndex <= firstIndex) {
            return;
        }
        boolean isRecovered = random.nextBoolean();
        boolean isAppended = random.nextBoolean();
        double skewSeconds = random.nextDouble(-0.3, 0.3);
        // The first key frame of a stream at a much later time is that of a replayed file.
        if (hasRareEvents && skewSeconds > 0 && hasUninterruptedGroupBefore(keyIndex, firstIndex)) {
            skewSeconds *= 100;
        }
        addEvent("takeover from %d (recovered %b, appended %b, skew %.2f s)"
                .formatted(getNumber(keyIndex), isRecovered, isAppended, skewSeconds));
        if (isRecovered) {
            upload.waitForFlush();
            client.recoverLease(upload.filePath);
        } else {
            closeUpload();
        }
        startUpload(
                isAppended
                        ? feed.new Upload(source, upload.filePath, client.appendFile(upload.filePath))
                        : feed.startUpload(source));
        int endIndex = index;
        index = keyIndex;
        delaySeconds += skewSeconds;
        nowSeconds = 0;
        writeUnits(endIndex);
    }

    private boolean hasUninterruptedGroupBefore(int keyIndex, int firstIndex) {
        return getNumber(keyIndex) - stream.groupFrameCount >= getNumber(firstIndex);
    }

    private void closeUpload() throws IOException {
        upload.writer.closeAtEnd();
        client.setModificationTime(upload.filePath, TestFeed.getTime(nowSeconds).toEpochMilli());
    }

    private void startUpload(Upload nextUpload) {
        upload = nextUpload;
        needsHeader = true;
    }

    private void writeUnits(int endIndex) throws IOException {
        while (index < endIndex) {
            writeUnit(0);
        }
    }

    /** A fragment or cluster arrives at its end, or {@code heldSeconds} later. */
    private void writeUnit(double heldSeconds) throws IOException {
        Unit unit = units.get(index++);
        double startSeconds = unit.firstNumber() / 25.0 + delaySeconds;
        nowSeconds = Math.max(
                nowSeconds,
                (stream.format == Format.TS ? startSeconds : unit.endNumber() / 25.0 + delaySeconds) + heldSeconds);
        if (needsHeader) {
            upload.writeUnflushed(stream.header, nowSeconds);
            needsHeader = false;
        }
        upload.writeUnflushed(unit.bytes(), nowSeconds);
        if (random.nextInt(stream.format == Format.TS ? 20 : 2) == 0) {
            upload.writer.startFlush();
        }
        var times = new Times(startSeconds, nowSeconds);
        unit.audioNumbers().forEach(number -> audioTimes.merge(number, times, Times::join));
        for (int number = unit.firstNumber(); number < unit.endNumber(); number++) {
            Times frameTimes = videoTimes.merge(number, times, Times::join);
            if (number % stream.groupFrameCount == 0 || pictures.containsKey(number - 1)) {
                pictures.put(number, frameTimes);
            }
        }
    }

    /** Returns the first unit that starts at least {@code frameCount} frames after the one at {@code startIndex}. */
    private int findUnit(int startIndex, int frameCount) {
        int endIndex = startIndex;
        while (endIndex < units.size() && getNumber(endIndex) < getNumber(startIndex) + frameCount) {
            endIndex++;
        }
        return endIndex;
    }

    private int getNumber(int unitIndex) {
        return unitIndex < units.size() ? units.get(unitIndex).firstNumber() : NumberedStream.FRAME_COUNT;
    }

    private void addEvent(String description) {
        events.add("%s at frame %d, second %.2f".formatted(description, getNumber(index), nowSeconds));
    }
}
