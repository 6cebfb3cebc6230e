package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory and the time that a recorder needs for input which waits in its spool. */
class BacklogTest extends SimulatedRecorder {
    private static final int KEY_FRAME_COUNT = 15_000;
    private static final int BLOCK_COUNT = 100;
    private static final Pattern OWN_CLASS =
            Pattern.compile("io\\.leasefs\\.(media\\.|recorder\\.(split\\.|spool\\.|FeedRecorder$)).*");

    @ParameterizedTest
    @ValueSource(strings = {Clips.MPEG_TS, Clips.MATROSKA, " -f mp4 -movflags frag_keyframe+empty_moov"})
    void needsNoMoreMemoryForLongerBacklog(String format) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.runFfmpeg("-f lavfi -i testsrc2=s=16x16:r=25 -frames:v "
                + KEY_FRAME_COUNT + " -c:v libx264 -preset ultrafast -threads 1 -g 1 -qp 45"
                + format.replace("matroska", "matroska -cluster_time_limit 1") + " -"));
        startSingleFile();
        startOutage();

        addBlocks(clip, 0, BLOCK_COUNT / 3);
        int maxObjectCount = countObjects() + 100;
        addBlocks(clip, BLOCK_COUNT / 3, BLOCK_COUNT);
        assertThat(countObjects()).as("objects with three times the backlog").isLessThan(maxObjectCount);
        restartRecorder();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(countObjects()).as("objects after a restart").isLessThan(maxObjectCount);

        finishRecording();
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    /** As on a server with hundreds of feeds, each task waits for its turn. */
    @Test
    void uploadKeepsUpWithInputOnBusyLoop() throws Exception {
        host.taskDelay = Duration.ofMillis(300);
        host.spoolBytes = 64 << 20;
        startSingleFile();
        int bytesPerSecond = 1 << 20;

        for (int second = 0; second < 20; second++) {
            host.pipe.writeBytes(generateBytes((long) second * bytesPerSecond, bytesPerSecond));
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(host.flushedLengths).anyMatch(length -> length > 15L * bytesPerSecond);
    }

    private void startSingleFile() throws IOException {
        host.names = new FileNames("/recording", 0);
        host.node.crashProcess();
        for (String name : host.storage.listFiles()) {
            host.storage.deleteFile(name);
        }
        restartRecorder();
    }

    private void addBlocks(ByteString clip, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            addBytes(clip.substring(clip.size() * index / BLOCK_COUNT, clip.size() * (index + 1) / BLOCK_COUNT));
            cluster.runFor(Duration.ofMillis(500));
        }
    }

    /** Counts the objects that the recorder's spool, scanner and plan refer to. */
    private int countObjects() throws IllegalAccessException {
        Set<Object> objects = Sets.newIdentityHashSet();
        var pendingObjects = new ArrayList<Object>(List.of(host.recorder));
        while (!pendingObjects.isEmpty()) {
            Object object = pendingObjects.removeLast();
            if (object == null || !objects.add(object)) {
                continue;
            }
            if (object instanceof Collection<?> collection) {
                pendingObjects.addAll(collection);
            } else if (object instanceof Map<?, ?> map) {
                pendingObjects.addAll(map.values());
            } else if (OWN_CLASS.matcher(object.getClass().getName()).matches()) {
                for (Field field : object.getClass().getDeclaredFields()) {
                    if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
                        field.setAccessible(true);
                        pendingObjects.add(field.get(object));
                    }
                }
            }
        }
        return objects.size();
    }
}
