package io.leasefs.testkit;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The hosts of a simulation and the links between them. As in TCP, a partition delays messages and loses none; only
 * the end of a connection loses messages, and then a suffix.
 */
public final class SimulatedNetwork {
    private static final int MAX_HOST_COUNT = 256;
    private static final String UNUSED_HOST_NAME = "unused";

    private final Scheduler scheduler;
    private final Map<String, SimulatedHost> hostsByAddress = new LinkedHashMap<>();
    private final Map<String, SimulatedHost> redirectedHosts = new LinkedHashMap<>();
    private final int[][] blockCounts = new int[MAX_HOST_COUNT][MAX_HOST_COUNT];
    private final LinkedHashSet<SimulatedConnection> waitingSenders = new LinkedHashSet<>();
    private final List<MessageRule> rules = new ArrayList<>();
    private final List<Consumer<Envelope>> sendObservers = new ArrayList<>();
    private final List<Consumer<Envelope>> deliveryObservers = new ArrayList<>();
    private final LinkedHashSet<Partition> partitions = new LinkedHashSet<>();
    private @Nullable MessageRewriter rewriter;
    private long minLatencyNanos = 50_000;
    private long maxLatencyNanos = 500_000;
    private double stallProbability;
    private long maxStallNanos;
    private double bitFlipProbability;
    private int highWatermarkBytes = 1 << 20;
    private long connectionCount;

    public SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Adds a host with the address {@code name:7000}. */
    public SimulatedHost addHost(String name) {
        checkArgument(hostsByAddress.size() < MAX_HOST_COUNT, "a network has at most %s hosts", MAX_HOST_COUNT);
        var host = new SimulatedHost(this, name, hostsByAddress.size());
        checkArgument(hostsByAddress.putIfAbsent(host.getAddress(), host) == null, "host %s exists", name);
        return host;
    }

    /** New connections to the address of {@code host} reach {@code target}, as with an outdated name record. */
    public void redirectAddress(SimulatedHost host, SimulatedHost target) {
        redirectedHosts.put(host.getAddress(), target);
    }

    public List<SimulatedHost> getHosts() {
        return List.copyOf(hostsByAddress.values());
    }

    /** Sets the range of the one-way latency. */
    public void setLatency(Duration minimum, Duration maximum) {
        minLatencyNanos = minimum.toNanos();
        maxLatencyNanos = maximum.toNanos();
    }

    /** Delays each message, and those behind it, by up to {@code maxStall} with the given {@code probability}. */
    public void setStalls(double probability, Duration maxStall) {
        stallProbability = probability;
        maxStallNanos = maxStall.toNanos();
    }

    /** Flips one bit in each payload with the given {@code probability}. */
    public void setBitFlipProbability(double probability) {
        bitFlipProbability = probability;
    }

    /** Sets the undelivered byte count at which a connection stops being writable. */
    public void setHighWatermarkBytes(int byteCount) {
        highWatermarkBytes = byteCount;
    }

    /** Blocks what {@code sources} send to {@code destinations}. Partitions may overlap. */
    public Partition partitionOneWay(Collection<SimulatedHost> sources, Collection<SimulatedHost> destinations) {
        return new Partition(List.copyOf(sources), List.copyOf(destinations), false);
    }

    /** Blocks both directions between two sets of hosts. */
    public Partition partitionHosts(Collection<SimulatedHost> firstSide, Collection<SimulatedHost> secondSide) {
        return new Partition(List.copyOf(firstSide), List.copyOf(secondSide), true);
    }

    /** Blocks both directions between {@code host} and every other host that exists now. */
    public Partition isolateHost(SimulatedHost host) {
        return partitionHosts(List.of(host), getHosts());
    }

    public void removePartitions() {
        List.copyOf(partitions).forEach(Partition::removePartition);
    }

    /** Resets the connections between two hosts. Each direction loses a random suffix of its messages in transit. */
    public void resetConnections(SimulatedHost host, SimulatedHost peerHost) {
        scheduler.writeTrace("FAULT reset connections between %s and %s", host, peerHost);
        SimulatedProcess process = host.getProcess();
        if (process != null) {
            for (SimulatedConnection connection : List.copyOf(process.getConnections())) {
                if (connection.getPeerHost().equals(peerHost)) {
                    connection.resetConnection();
                }
            }
        }
    }

    /** Holds each matching message, and those behind it on its connection, until the rule is removed. */
    public MessageRule holdMessages(Predicate<Envelope> predicate) {
        return addRule(MessageRule.Action.HOLD, predicate);
    }

    /** Loses each matching message. That resets its connection, because a connection has no gaps. */
    public MessageRule dropMessages(Predicate<Envelope> predicate) {
        return addRule(MessageRule.Action.DROP, predicate);
    }

    /** Flips one bit in the payload of each matching message that has one. */
    public MessageRule corruptMessages(Predicate<Envelope> predicate) {
        return addRule(MessageRule.Action.CORRUPT, predicate.and(envelope -> envelope.payloadLength() > 0));
    }

    /** Passes every arriving message through {@code newRewriter}. An address without a host then refuses connections. */
    public void rewriteMessages(MessageRewriter newRewriter) {
        rewriter = newRewriter;
        addHost(UNUSED_HOST_NAME);
    }

    /** Ends every rule, and releases the held messages. */
    public void removeRules() {
        rules.clear();
        wakeChannels();
    }

    /** Calls {@code observer} after each send, also into a connection that was reset. It may inject faults. */
    public void observeSends(Consumer<Envelope> observer) {
        sendObservers.add(observer);
    }

    /** Calls {@code observer} just before each message reaches its listener. It may inject faults. */
    public void observeDeliveries(Consumer<Envelope> observer) {
        deliveryObservers.add(observer);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    long allocateConnectionId() {
        return ++connectionCount;
    }

    SimulatedHost getHostByAddress(String address) {
        SimulatedHost host = redirectedHosts.getOrDefault(address, hostsByAddress.get(address));
        if (host == null && rewriter != null) {
            host = hostsByAddress.get(UNUSED_HOST_NAME + ":7000");
        }
        if (host == null) {
            throw new InvariantViolation("connection-contract", "no host has the address \"" + address + "\"");
        }
        return host;
    }

    /** Returns whether a packet from {@code source} reaches {@code destination} now. */
    public boolean isReachable(SimulatedHost source, SimulatedHost destination) {
        return destination.isPowered() && blockCounts[source.getIndex()][destination.getIndex()] == 0;
    }

    long drawLatencyNanos() {
        long latencyNanos = scheduler.getRandom().nextLong(minLatencyNanos, maxLatencyNanos + 1);
        return scheduler.drawChance(stallProbability)
                ? latencyNanos + scheduler.drawLogUniform(1_000_000, maxStallNanos)
                : latencyNanos;
    }

    List<MessageRewriter.Delivery> rewriteMessage(MessageRewriter.Delivery delivery) {
        return rewriter == null ? List.of(delivery) : rewriter.rewriteMessage(delivery);
    }

    boolean drawBitFlip() {
        return scheduler.drawChance(bitFlipProbability);
    }

    int getHighWatermarkBytes() {
        return highWatermarkBytes;
    }

    void notifySend(Envelope envelope) {
        try {
            for (int index = 0; index < sendObservers.size(); index++) {
                sendObservers.get(index).accept(envelope);
            }
        } catch (AssertionError | RuntimeException error) {
            // The sender may be running in a stage of a future, which would swallow the error.
            scheduler.schedule(0, () -> {
                throw error;
            });
            throw error;
        }
    }

    void notifyDelivery(Envelope envelope) {
        for (int index = 0; index < deliveryObservers.size(); index++) {
            deliveryObservers.get(index).accept(envelope);
        }
    }

    @Nullable
    MessageRule matchRule(Envelope envelope) {
        for (int index = 0; index < rules.size(); index++) {
            if (rules.get(index).tryMatch(envelope)) {
                return rules.get(index);
            }
        }
        return null;
    }

    boolean hasRule(MessageRule rule) {
        return rules.contains(rule);
    }

    void removeRule(MessageRule rule) {
        rules.remove(rule);
        wakeChannels();
    }

    /** Registers a connection whose next outbound frame cannot be delivered until a fault ends. */
    void addWaitingSender(SimulatedConnection sender) {
        waitingSenders.add(sender);
    }

    void wakeChannels() {
        waitingSenders.forEach(SimulatedConnection::retryDelivery);
        waitingSenders.clear();
    }

    private MessageRule addRule(MessageRule.Action action, Predicate<Envelope> predicate) {
        var rule = new MessageRule(this, action, predicate);
        rules.add(rule);
        return rule;
    }

    /** A set of blocked links. */
    public final class Partition {
        private final List<SimulatedHost> sources;
        private final List<SimulatedHost> destinations;
        private final boolean isTwoWay;

        private Partition(List<SimulatedHost> sources, List<SimulatedHost> destinations, boolean isTwoWay) {
            this.sources = sources;
            this.destinations = destinations;
            this.isTwoWay = isTwoWay;
            scheduler.writeTrace("FAULT partition %s", this);
            partitions.add(this);
            addBlockCount(1);
        }

        public void removePartition() {
            if (partitions.remove(this)) {
                scheduler.writeTrace("HEAL partition %s", this);
                addBlockCount(-1);
                wakeChannels();
            }
        }

        @Override
        public String toString() {
            return sources + (isTwoWay ? " <-> " : " -> ") + destinations;
        }

        private void addBlockCount(int increment) {
            for (SimulatedHost source : sources) {
                for (SimulatedHost destination : destinations) {
                    if (!source.equals(destination)) {
                        blockCounts[source.getIndex()][destination.getIndex()] += increment;
                        blockCounts[destination.getIndex()][source.getIndex()] += isTwoWay ? increment : 0;
                    }
                }
            }
        }
    }
}
