package dev.mulberry.engine;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.UnsafeApi;

/**
 * Loads the {@link HotObjects} of one engine in one loop, so that their cache misses overlap. A leader applies a few
 * commands at a time, and the other shards evict these objects in between. It changes no state. See
 * journal/decisions/object-prefetching.md.
 */
public final class ObjectPrefetcher {
    /** A range that is shorter than this seldom spans two cache lines, and gets one load. */
    private static final int MIN_SPLIT_RANGE_BYTES = 24;

    /** Reads the byte at {@code offset} of the object to which the references at {@code referenceOffsets} lead. */
    private record Load(List<Long> referenceOffsets, int offset) {}

    private static final List<Load> LOADS =
            HotObjects.PATHS.stream().flatMap(path -> planLoads(path).stream()).toList();

    /** Shared by all engines, so that it stays in the cache. */
    private static final int[] OFFSETS = LOADS.stream().mapToInt(Load::offset).toArray();

    private final Object[] objects = new Object[OFFSETS.length];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads of loadObjects.
    private int checksum;

    public ObjectPrefetcher(ShardEngine engine) {
        for (int index = 0; index < objects.length; index++) {
            Object object = engine;
            for (long referenceOffset : LOADS.get(index).referenceOffsets()) {
                object = Objects.requireNonNull(UnsafeApi.getReference(object, referenceOffset));
            }
            objects[index] = requireReadable(object, OFFSETS[index]);
        }
    }

    /** Any thread may call it. */
    public void loadObjects() {
        int sum = 0;
        for (int index = 0; index < OFFSETS.length; index++) {
            sum += UnsafeApi.getByte(objects[index], OFFSETS[index]);
        }
        checksum = sum;
    }

    /** Returns whether {@code path} names existing fields. Any other path is ignored. */
    static boolean isValidPath(String path) {
        return !planLoads(path).isEmpty();
    }

    private static Object requireReadable(Object object, int offset) {
        Class<?> type = object.getClass();
        if (type.isArray()) {
            long elementBytes = (long) Array.getLength(object) * UnsafeApi.arrayIndexScale(type);
            Objects.checkIndex(offset, UnsafeApi.arrayBaseOffset(type) + elementBytes);
        }
        return object;
    }

    private static List<Load> planLoads(String path) {
        String[] objectAndPart = path.split("#", 2);
        List<Long> referenceOffsets = new ArrayList<>();
        Class<?> type = ShardEngine.class;
        for (String name : objectAndPart[0].split("\\.", -1)) {
            Optional<Field> field = findField(type, name);
            if (field.isEmpty() || !isFinalReference(field.get())) {
                return List.of();
            }
            referenceOffsets.add(UnsafeApi.objectFieldOffset(field.get()));
            type = field.get().getType();
        }
        LongSummaryStatistics offsets = computeOffsets(type, objectAndPart.length == 1 ? "" : objectAndPart[1]);
        if (offsets.getCount() == 0) {
            return List.of();
        }
        int firstOffset = (int) offsets.getMin();
        int rangeBytes = (int) offsets.getMax() - firstOffset;
        if (rangeBytes < MIN_SPLIT_RANGE_BYTES) {
            return List.of(new Load(referenceOffsets, firstOffset + rangeBytes / 2));
        }
        int stepCount = Math.ceilDiv(rangeBytes, CACHE_LINE_LENGTH);
        return IntStream.rangeClosed(0, stepCount)
                .mapToObj(step -> new Load(referenceOffsets, firstOffset + rangeBytes * step / stepCount))
                .toList();
    }

    /** {@code part} is empty, the name of a field, or a number of array elements. */
    private static LongSummaryStatistics computeOffsets(Class<?> type, String part) {
        if (type.isArray()) {
            long baseOffset = UnsafeApi.arrayBaseOffset(type);
            long elementBytes = (part.isEmpty() ? 0L : Long.parseLong(part)) * UnsafeApi.arrayIndexScale(type);
            return LongStream.of(baseOffset - 1, baseOffset - 1 + elementBytes).summaryStatistics();
        }
        return streamFields(type)
                .filter(field -> part.isEmpty() || field.getName().equals(part))
                .mapToLong(UnsafeApi::objectFieldOffset)
                .summaryStatistics();
    }

    private static boolean isFinalReference(Field field) {
        return Modifier.isFinal(field.getModifiers()) && !field.getType().isPrimitive();
    }

    private static Optional<Field> findField(Class<?> type, String name) {
        return streamFields(type).filter(field -> field.getName().equals(name)).findFirst();
    }

    private static Stream<Field> streamFields(Class<?> type) {
        return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()));
    }
}
