package dev.mulberry.node.reference;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list whose versions share their unchanged pages, so that a change of one element costs one page. */
final class PagedList<T> extends AbstractList<T> implements RandomAccess {
    private static final int PAGE_SHIFT = 10;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

    private final Object[][] pages;
    private final int size;

    PagedList() {
        this(new Object[0][], 0);
    }

    private PagedList(Object[][] pages, int size) {
        this.pages = pages;
        this.size = size;
    }

    /** Throws {@link NullPointerException} for an index below the size that was never set. */
    @Override
    public T get(int index) {
        return Objects.requireNonNull(findElement(Objects.checkIndex(index, size)));
    }

    @Override
    public int size() {
        return size;
    }

    /** Returns null for an index that is out of range, or was never set. */
    @SuppressWarnings("unchecked") // Only withElements stores elements.
    @Nullable
    T findElement(int index) {
        Object[] page = index >= 0 && index < size ? pages[index >>> PAGE_SHIFT] : null;
        return page == null ? null : (T) page[index & PAGE_MASK];
    }

    /** Returns a list that has {@code elementsByIndex}, and is long enough for them. */
    PagedList<T> withElements(Map<Integer, T> elementsByIndex) {
        if (elementsByIndex.isEmpty()) {
            return this;
        }
        int newSize = Math.max(size, Collections.max(elementsByIndex.keySet()) + 1);
        Object[][] newPages = Arrays.copyOf(pages, Math.ceilDiv(newSize, PAGE_MASK + 1));
        BitSet copiedPages = new BitSet();
        elementsByIndex.forEach((index, element) -> {
            int pageIndex = index >>> PAGE_SHIFT;
            if (!copiedPages.get(pageIndex)) {
                copiedPages.set(pageIndex);
                newPages[pageIndex] =
                        newPages[pageIndex] == null ? new Object[PAGE_MASK + 1] : newPages[pageIndex].clone();
            }
            newPages[pageIndex][index & PAGE_MASK] = element;
        });
        return new PagedList<>(newPages, newSize);
    }
}
