package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SmallLongMapTest {
    @Test
    void behavesLikeAHashMap() {
        Random random = new Random(1);
        SmallLongMap<Integer> map = new SmallLongMap<>();
        Map<Long, Integer> expected = new HashMap<>();
        for (int step = 0; step < 5_000; step++) {
            long key = random.nextInt(-1, 3);
            int choice = random.nextInt(100);
            if (choice == 0) {
                map.clear();
                expected.clear();
            } else if (choice < 50) {
                assertThat(map.put(key, step)).isEqualTo(expected.put(key, step));
            } else {
                assertThat(map.get(key)).isEqualTo(expected.get(key));
                assertThat(map.remove(key)).isEqualTo(expected.remove(key));
            }
            assertThat(map.size()).isEqualTo(expected.size());
            assertThat(map.listValues()).containsExactlyInAnyOrderElementsOf(expected.values());
        }
    }
}
