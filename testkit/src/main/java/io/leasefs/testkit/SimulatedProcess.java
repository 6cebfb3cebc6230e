package io.leasefs.testkit;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a program on a host: its loops, thread pools, buffers and connections. None survives a crash. */
public final class SimulatedProcess implements Network {
    private final SimulatedNetwork network;
    private final Map<String, ByteString> fallbackAddresses = new HashMap<>();
    private final Scheduler scheduler;
    private final SimulatedHost host;
    private final TrackingAllocator allocator = new TrackingAllocator();
    private final List<Scheduler.Event> deferredEvents = new ArrayList<>();
    private final List<Runnable> terminationListeners = new ArrayList<>();
    private final Map<String, Acceptor> acceptorsByProtocol = new HashMap<>();
    private final LinkedHashSet<SimulatedConnection> connections = new LinkedHashSet<>();
    private final long clockOriginNanos;
    private boolean isAlive = true;
    private boolean isPaused;

    SimulatedProcess(SimulatedNetwork network, SimulatedHost host) {
        this.network = network;
        this.host = host;
        scheduler = network.getScheduler();
        clockOriginNanos = scheduler.getRandom().nextLong(-(1L << 60), 1L << 60);
    }

    public SimulatedHost getHost() {
        return host;
    }

    public TrackingAllocator getAllocator() {
        return allocator;
    }

    public boolean isAlive() {
        return isAlive;
    }

    public boolean isPaused() {
        return isPaused;
    }

    public List<AttachedDisk> attachDisks(List<SimulatedDisk> disks) {
        return disks.stream().map(disk -> disk.attachDisk(this)).toList();
    }

    /** Creates a loop. Its monotonic clock has the process's random origin, which may be negative. */
    public EventLoop createLoop() {
        return new Loop(scheduler.getRandom().split());
    }

    /** Creates a thread pool, whose tasks start in any order, each within {@code maxDelayNanos}. */
    public Executor createWorkerPool(long maxDelayNanos) {
        return task -> scheduleTask(scheduler.drawLogUniform(1000, maxDelayNanos), task);
    }

    /** Runs {@code task} after {@code delayNanos}, later if the process is paused, and never if it has ended. */
    public EventLoop.Timer scheduleTask(long delayNanos, Runnable task) {
        return scheduler.submitEvent(scheduler.getNanoTime() + Math.clamp(delayNanos, 0, 1L << 61), this, task);
    }

    @Override
    public <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener) {
        return castUnchecked(SimulatedConnection.openConnection(
                network, this, protocol, network.getHostByAddress(address), loop, castUnchecked(listener)));
    }

    @Override
    public void addFallbackAddress(String address, ByteString ipAddress) {
        fallbackAddresses.put(address, ipAddress);
    }

    /** The simulated network resolves every name, so it only records these. */
    public Map<String, ByteString> getFallbackAddresses() {
        return Map.copyOf(fallbackAddresses);
    }

    @Override
    public <Q extends Message, R extends Message> void listen(
            Protocol<Q, R> protocol,
            Supplier<EventLoop> loopSupplier,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        acceptorsByProtocol.put(protocol.name(), new Acceptor(loopSupplier, castUnchecked(acceptor)));
    }

    record Acceptor(
            Supplier<EventLoop> loopSupplier,
            Function<Connection<Message>, ConnectionListener<Message>> listenerFactory) {}

    @Nullable
    Acceptor findAcceptor(Protocol<?, ?> protocol) {
        return acceptorsByProtocol.get(protocol.name());
    }

    Set<SimulatedConnection> getConnections() {
        return connections;
    }

    public void addTerminationListener(Runnable listener) {
        terminationListeners.add(listener);
    }

    void deferEvent(Scheduler.Event event) {
        deferredEvents.add(event);
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        if (!isPaused) {
            deferredEvents.forEach(event -> scheduler.resubmitEvent(event, scheduler.getNanoTime()));
            deferredEvents.clear();
        }
    }

    void terminate() {
        isAlive = false;
        isPaused = false;
        deferredEvents.clear();
        for (SimulatedConnection connection : List.copyOf(connections)) {
            connection.abortConnection(host.isPowered());
        }
        terminationListeners.forEach(Runnable::run);
        network.wakeChannels();
    }

    /** The simulated transport passes messages as objects, so their types are erased to {@link Message}. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T> T castUnchecked(Object value) {
        return (T) value;
    }

    private final class Loop implements EventLoop {
        private final SplittableRandom random;
        private long lastTaskTimeNanos;

        Loop(SplittableRandom random) {
            this.random = random;
        }

        @Override
        public void execute(Runnable task) {
            if (scheduler.isEventExtended()) {
                // Tasks that other threads submit meanwhile must not queue behind this one.
                scheduleTask(0, () -> execute(task));
                return;
            }
            int maxDelayNanos = scheduler.getRandom().nextInt(64) == 0 ? 500_000 : 10_000;
            lastTaskTimeNanos = Math.max(
                    lastTaskTimeNanos,
                    scheduler.getNanoTime() + scheduler.getRandom().nextInt(maxDelayNanos));
            scheduler.submitEvent(lastTaskTimeNanos, SimulatedProcess.this, task);
        }

        @Override
        public long getNanoTime() {
            return clockOriginNanos + scheduler.getNanoTime();
        }

        @Override
        public long getWallClockMillis() {
            return host.getWallClockMillis();
        }

        @Override
        public RandomGenerator getRandom() {
            return random;
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            return scheduleTask(delayNanos, task);
        }
    }
}
